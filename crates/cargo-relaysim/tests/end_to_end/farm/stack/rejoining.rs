//! A member that must copy the database again.

use super::replaced_databases::{delete_database, restart_databases};
use super::{
    MEMBER_INDEXES, Stack, assert_scenario_loses_no_verdict, execute_sql, format_database_url, run_reference_campaign,
    signal_processes, write_unconfirmed_log,
};
use crate::farm::fixture::{Process, wait_until};
use crate::fixture::run_command;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

#[test]
#[ignore = "needs the replicated stack"]
fn standby_rejoins_after_an_interrupted_copy_and_after_its_log_was_removed() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, standby_index, _] = stack.find_members();
        let directory = stack.get_database_directory(standby_index);
        stack.kill_members(&[standby_index]);
        fs::remove_dir_all(&directory).unwrap();
        let mut command = Command::new("pg_basebackup");
        command.args(["--checkpoint=fast", "--max-rate=32k", "--wal-method=none", "--pgdata"]).arg(&directory);
        let copy = Process::spawn(command.args(["--dbname", &format_database_url(primary_index)]));
        wait_until(|| directory.join("backup_label").exists());
        drop(copy);
        // A power loss can leave this file empty.
        fs::create_dir_all(directory.join("global")).unwrap();
        fs::write(directory.join("global/pg_control"), "").unwrap();
        stack.start_member(standby_index);
        stack.wait_until_redundant();

        let [primary_index, standby_index, _] = stack.find_members();
        stack.save_snapshot(standby_index);
        let segment_name = execute_sql(primary_index, &["SELECT pg_walfile_name(pg_current_wal_lsn())"]);
        let campaign_id = run_reference_campaign(farm);
        assert_eq!(execute_sql(primary_index, &["SHOW wal_keep_size"]), "2GB");
        execute_sql(primary_index, &["ALTER SYSTEM SET wal_keep_size = 0", "SELECT pg_reload_conf()"]);
        write_unconfirmed_log(primary_index);
        wait_until(|| {
            execute_sql(primary_index, &["CHECKPOINT"]);
            !stack.get_database_directory(primary_index).join("pg_wal").join(&segment_name).exists()
        });
        stack.kill_members(&[standby_index]);
        stack.start_from_snapshot(standby_index);
        campaign_id
    });
}

/// Stops the PostgreSQL process with `backend_type`, and returns its ID.
fn pause_backend(index: u16, backend_type: &str) -> Pid {
    let statement = format!("SELECT pid FROM pg_stat_activity WHERE backend_type = '{backend_type}'");
    let process_id = Pid::from_raw(execute_sql(index, &[&statement]).parse().unwrap()).unwrap();
    kill_process(process_id, Signal::STOP).unwrap();
    process_id
}

/// Gives the leader key to a standby whose log receiver is paused. The primary is demoted without a restart.
fn promote_standby(stack: &Stack, standby_index: u16, receiver_id: Pid) {
    // If the caller has just paused etcd's leader, a write that is forwarded to it times out.
    let arguments = ["put", "/service/relaysim/leader", &format!("member-{standby_index}")];
    let output = stack.run_etcdctl(standby_index, &arguments);
    if output.exit_code != Some(0) {
        output.assert_contains("etcdserver: request timed out");
        stack.call_etcd(standby_index, &arguments);
    }
    stack.processes[&standby_index].wait_for_text("received promote request");
    kill_process(receiver_id, Signal::CONT).unwrap();
    wait_until(|| stack.find_members()[0] == standby_index);
}

#[test]
#[ignore = "needs the replicated stack"]
fn demoted_primary_keeps_its_database_until_it_has_copied_its_successors() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [demoted_index, successor_index, lagging_index] = stack.find_members();
        stack.stop_member(lagging_index);
        let campaign_id = run_reference_campaign(farm);
        // Every transfer from the successor fails at this file, whose name is also too long for pg_basebackup.
        let path = stack.get_database_directory(successor_index).join("x".repeat(120));
        fs::write(&path, "unreadable").unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o000)).unwrap();
        let receiver_id = pause_backend(successor_index, "walreceiver");
        write_unconfirmed_log(demoted_index);
        promote_standby(stack, successor_index, receiver_id);
        stack.processes[&demoted_index].wait_for_text("pg_basebackup: error");

        // With an earlier release, the demoted member could receive the new timeline's history.
        let history_path = "pg_wal/00000002.history";
        let previous_directory = stack.get_database_directory(demoted_index).with_extension("old");
        assert!(
            previous_directory.exists(),
            "member {demoted_index} has discarded the only other copy of the verdicts"
        );
        fs::copy(
            stack.get_database_directory(successor_index).join(history_path),
            previous_directory.join(history_path),
        )
        .unwrap();
        restart_databases(stack, &[successor_index], || delete_database(stack, successor_index));
        stack.start_member(lagging_index);
        stack.wait_until_redundant();
        assert_eq!(stack.find_members()[0], demoted_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn members_that_are_ahead_of_the_new_primary_copy_its_database() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let [demoted_index, successor_index, standby_index] = stack.find_members();
        // Earlier releases have published this setting.
        let mut settings: serde_json::Value =
            serde_json::from_str(&stack.read_patroni_key(demoted_index, "config")).unwrap();
        settings["postgresql"]["use_pg_rewind"] = true.into();
        stack.call_etcd(demoted_index, &["put", "/service/relaysim/config", &settings.to_string()]);
        let receiver_id = pause_backend(successor_index, "walreceiver");
        let statement = format!("SELECT pg_last_wal_replay_lsn() - '0/0' >= {}", write_unconfirmed_log(demoted_index));
        wait_until(|| execute_sql(standby_index, &[&statement]) == "t");

        // The standby's Patroni follows the successor while its script is paused. A connection could confirm commits.
        stack.signal_member(standby_index, Signal::STOP);
        let read_log = || stack.processes[&standby_index].read_output()[1].clone();
        let initial_length = read_log().len();
        signal_processes(&stack.get_member_directory(standby_index).join("postgresql"), Signal::CONT);
        promote_standby(stack, successor_index, receiver_id);
        wait_until(|| {
            let log = &read_log()[initial_length..];
            assert!(!log.contains("fetching timeline history"), "diverged member {standby_index} has connected");
            log.contains("no password supplied")
        });
        stack.signal_member(standby_index, Signal::CONT);
        execute_sql(successor_index, &["CREATE TABLE after_failover ()"]);
        stack.wait_until_redundant();
        for index in MEMBER_INDEXES {
            let has_copied = stack.processes[&index].read_output()[1].contains("the primary's database is copied");
            assert_eq!(has_copied, index != successor_index, "member {index}");
        }
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn former_primary_keeps_its_log_unchanged_and_abandons_a_copy_from_a_silent_primary() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let [former_index, ..] = stack.find_members();
        stack.kill_members(&[former_index]);
        let directory = stack.get_database_directory(former_index);
        let expected_control = fs::read(directory.join("global/pg_control")).unwrap();
        let [successor_index, other_indexes @ ..] = stack.find_members();
        let standby_index = other_indexes.into_iter().find(|&index| index != former_index).unwrap();
        wait_until(|| stack.read_patroni_key(standby_index, "sync").matches("member-").count() == 2);

        // A copy starts with a checkpoint.
        pause_backend(successor_index, "checkpointer");
        stack.start_member(former_index);
        let statement = "SELECT count(*) FROM pg_stat_progress_basebackup";
        wait_until(|| execute_sql(successor_index, &[statement]) == "1");
        // A crash recovery would move the end of the log past the start of the next term.
        assert_eq!(fs::read(directory.with_extension("old").join("global/pg_control")).unwrap(), expected_control);

        // Like a power loss, this closes no connection.
        stack.signal_member(successor_index, Signal::STOP);
        wait_until(|| stack.has_role(standby_index, "primary") && stack.has_role(former_index, "synchronous"));
        execute_sql(standby_index, &["CREATE TABLE after_failover ()"]);
        stack.kill_members(&[successor_index]);
        stack.start_member(successor_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn standby_joins_a_primary_that_has_no_free_connection() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let [primary_index, standby_index, _] = stack.find_members();
        stack.stop_member(standby_index);
        let create_session = || {
            let mut command = Command::new("psql");
            command.arg(format_database_url(primary_index));
            command
        };
        let is_refused = || run_command(create_session().arg("--command=")).stderr.contains("too many clients");
        let open_session = |_| create_session().stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut sessions = Vec::new();
        while !is_refused() {
            sessions.extend((0..20).map(open_session));
        }
        // These take the connection that the last check has closed.
        sessions.extend((0..20).map(open_session));
        stack.start_member(standby_index);
        let arguments =
            ["-XAt", &format_database_url(standby_index), "--command=SELECT status FROM pg_stat_wal_receiver"];
        wait_until(|| run_command(Command::new("psql").args(arguments)).stdout.trim() == "streaming");
        sessions.iter_mut().for_each(|session| _ = session.wait().unwrap());
        campaign_id
    });
}
