//! Faults of the primary, after which the stack resumes without an operator.

use super::{
    Stack, assert_scenario_loses_no_verdict, execute_sql, format_database_url, run_reference_campaign,
    write_unconfirmed_log,
};
use crate::farm::fixture::{Process, wait_until};
use crate::fixture::run_command;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::fs;
use std::process::Command;

/// Both standbys remain electable, far behind the position that the primary has published.
pub(super) fn kill_primary_with_unreplicated_log(stack: &Stack, primary_index: u16, standby_indexes: [u16; 2]) {
    execute_sql(primary_index, &["ALTER SYSTEM SET wal_sender_timeout = 0", "SELECT pg_reload_conf()"]);
    let receiver_ids = standby_indexes
        .map(|index| Pid::from_raw(execute_sql(index, &["SELECT pid FROM pg_stat_wal_receiver"]).parse().unwrap()));
    let signal_receivers = |signal| receiver_ids.iter().for_each(|id| kill_process(id.unwrap(), signal).unwrap());
    signal_receivers(Signal::STOP);
    let position = write_unconfirmed_log(primary_index);
    wait_until(|| {
        let status: Value = serde_json::from_str(&stack.read_patroni_key(primary_index, "status")).unwrap();
        status["optime"].as_u64().unwrap() >= position
    });
    stack.kill_members(&[primary_index]);
    signal_receivers(Signal::CONT);
}

#[test]
#[ignore = "needs the replicated stack"]
fn standby_replaces_a_primary_that_dies_during_an_upload() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let [primary_index, standby_indexes @ ..] = stack.find_members();
        kill_primary_with_unreplicated_log(stack, primary_index, standby_indexes);
        execute_sql(stack.find_members()[0], &["CREATE TABLE after_failover ()"]);
        stack.start_member(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn crash_between_election_and_promotion_is_survived() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let [primary_index, successor_index, _] = stack.find_members();
        // This is the successor's last step before its promotion.
        [primary_index, successor_index].into_iter().for_each(|index| stack.pause_postgresql(index));
        let value = format!(r#"{{"leader":"member-{successor_index}"}}"#);
        stack.call_etcd(successor_index, &["put", "/service/relaysim/sync", &value]);
        stack.kill_members(&[primary_index]);
        stack.start_member(primary_index);
        stack.assert_member_waits(primary_index, &format!("member-{successor_index}: unknown"));
        stack.kill_members(&[successor_index]);
        stack.start_member(successor_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn primary_recovers_from_a_failed_write_and_is_replaced_after_a_hung_one() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, standby_index, _] = stack.find_members();
        let path = stack.get_database_directory(primary_index).join("postgresql.conf");
        run_command(Command::new("mount").args(["--bind", "--read-only"]).args([&path, &path])).assert_exit_code(0);
        stack.kill_members(&[standby_index]);
        stack.processes[&primary_index].wait_for_text("in write_postgresql_conf");
        run_command(Command::new("umount").arg("--lazy").arg(&path)).assert_exit_code(0);
        execute_sql(primary_index, &["CREATE TABLE after_failed_write ()"]);
        let campaign_id = run_reference_campaign(farm);
        stack.start_member(standby_index);
        stack.wait_until_redundant();

        // Freezing a file system needs a block device. Opening a FIFO without a reader blocks too.
        let [primary_index, standby_indexes @ ..] = stack.find_members();
        let path = stack.get_member_directory(primary_index).join("disk-probe");
        run_command(Command::new("mkfifo").arg(farm.get_path("fifo"))).assert_exit_code(0);
        fs::rename(farm.get_path("fifo"), &path).unwrap();
        wait_until(|| standby_indexes.into_iter().any(|index| stack.has_role(index, "primary")));
        stack.kill_members(&[primary_index]);
        fs::remove_file(path).unwrap();
        stack.start_member(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn running_standbys_replace_a_primary_that_had_excluded_them() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        stack.processes.values().for_each(|process| process.wait_for_text("has caught up"));
        let indexes @ [primary_index, standby_indexes @ ..] = stack.find_members();
        let mut command = Command::new("pg_receivewal");
        command.args(["--synchronous", "--dbname", &format_database_url(primary_index), "--directory"]);
        let _replication_client = Process::spawn(command.arg(&stack.directory));
        super::old_disks::exclude_standbys(stack, indexes);
        wait_until(|| !execute_sql(primary_index, &["SHOW synchronous_standby_names"]).contains("member-"));
        let url = format_database_url(primary_index);
        let _writer = Process::spawn(Command::new("psql").args(["-Xc", "CREATE TABLE unreplicated ()", &url]));
        wait_until(|| {
            let statement = "SELECT count(*) FROM pg_stat_activity, pg_stat_replication AS client
                WHERE query LIKE 'CREATE%' AND wait_event = 'SyncRep' AND client.flush_lsn = pg_current_wal_lsn()
                AND client.sync_state = 'async'";
            let is_commit_waiting = execute_sql(primary_index, &[statement]) == "1";
            let table_name = execute_sql(primary_index, &["SELECT to_regclass('unreplicated')"]);
            assert_eq!(table_name, "", "pg_receivewal confirmed a commit");
            is_commit_waiting
        });
        // The script must exit although its etcd does not.
        let script =
            format!("kill -STOP $(grep -l 'member-{primary_index}/etc[d]' /proc/[0-9]*/cmdline | cut -d/ -f3)");
        run_command(Command::new("sh").args(["-c", &script])).assert_exit_code(0);
        stack.stop_member(primary_index);
        standby_indexes.into_iter().for_each(|index| _ = stack.signal_member(index, Signal::CONT));
        execute_sql(stack.find_members()[0], &["CREATE TABLE after_failover ()"]);
        stack.start_member(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn running_members_resume_without_the_third_after_they_lost_their_quorum() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        stack.processes.values().for_each(|process| process.wait_for_text("has caught up"));
        let [primary_index, paused_index, running_index] = stack.find_members();
        stack.signal_member(paused_index, Signal::STOP);
        stack.kill_members(&[primary_index]);
        stack.processes[&running_index].wait_for_text("probe_local_etcd has not succeeded");
        stack.signal_member(paused_index, Signal::CONT);
        let statements = ["CREATE TABLE after_failover ()", "SELECT DISTINCT type FROM pg_hba_file_rules"];
        assert_eq!(execute_sql(stack.find_members()[0], &statements), "hostssl");
        stack.start_member(primary_index);
        campaign_id
    });
}
