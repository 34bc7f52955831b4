//! Databases are deleted or restored while their scripts and etcd keep running.

use super::old_disks::discard_diverged_log;
use super::{
    MEMBER_INDEXES, Stack, assert_scenario_loses_no_verdict, execute_sql, run_reference_campaign, signal_processes,
};
use crate::farm::fixture::wait_until;
use crate::fixture::run_command;
use rustix::process::Signal;
use std::fs;
use std::process::Command;

/// Kills the Patroni and PostgreSQL of each member, and calls `change_databases` before their scripts notice that.
pub(super) fn restart_databases(stack: &Stack, indexes: &[u16], change_databases: impl FnOnce()) {
    indexes.iter().for_each(|&index| _ = stack.signal_member(index, Signal::STOP));
    for &index in indexes {
        wait_until(|| signal_processes(&stack.get_member_directory(index).join("postgresql"), Signal::KILL) == 0);
    }
    change_databases();
    indexes.iter().for_each(|&index| _ = stack.signal_member(index, Signal::CONT));
}

pub(super) fn delete_database(stack: &Stack, index: u16) {
    // The member's script must not see a partly deleted database.
    let path = stack.directory.join("deleted-database");
    fs::rename(stack.get_database_directory(index), &path).unwrap();
    fs::remove_dir_all(path).unwrap();
}

fn restore_database(stack: &Stack, index: u16) {
    delete_database(stack, index);
    fs::rename(stack.get_snapshot_directory(index).join("postgresql/data"), stack.get_database_directory(index))
        .unwrap();
}

#[test]
#[ignore = "needs the replicated stack"]
fn database_that_is_restored_under_a_running_script_is_not_current() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        stack.wait_until_current();
        let [primary_index, restored_index, lagging_index] = stack.find_members();
        [primary_index, restored_index].into_iter().for_each(|index| stack.save_snapshot(index));
        stack.pause_postgresql(lagging_index);
        let campaign_id = run_reference_campaign(farm);
        stack.kill_members(&[primary_index]);
        restart_databases(stack, &[restored_index, lagging_index], || restore_database(stack, restored_index));
        for index in [restored_index, lagging_index] {
            stack.assert_member_waits(index, &format!("member-{primary_index}: unknown"));
        }
        stack.start_member(primary_index);
        stack.wait_until_redundant();

        // Patroni keeps the leader key, and would restart the restored database as the primary.
        assert_eq!(stack.find_members()[0], primary_index);
        stack.processes[&primary_index].wait_for_text("has caught up");
        stack.signal_member(primary_index, Signal::STOP);
        wait_until(|| signal_processes(&stack.get_database_directory(primary_index), Signal::KILL) == 0);
        restore_database(stack, primary_index);
        stack.signal_member(primary_index, Signal::CONT);
        wait_until(|| stack.find_members()[0] != primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn logs_that_diverged_at_a_restore_are_not_ordered() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        // The crash recovery of a primary's snapshot moves the fork past the verdicts.
        let [restored_index, standby_indexes @ ..] = stack.find_members();
        stack.save_snapshot(restored_index);
        let campaign_id = run_reference_campaign(farm);
        // One copy with the verdicts precedes a log comparison, and one follows it.
        stack.save_snapshot(standby_indexes[0]);
        restart_databases(stack, &MEMBER_INDEXES, || {});
        stack.wait_until_redundant();
        stack.save_snapshot(standby_indexes[1]);
        restart_databases(stack, &MEMBER_INDEXES, || {
            restore_database(stack, restored_index);
            standby_indexes.into_iter().for_each(|index| delete_database(stack, index));
        });
        stack.wait_until_redundant();

        // The operator reverts the restore, although that member has the comparison with the latest system time.
        stack.kill_members(&MEMBER_INDEXES);
        standby_indexes.into_iter().for_each(|index| stack.start_from_snapshot(index));
        stack.start_member(restored_index);
        discard_diverged_log(stack, restored_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn stack_is_rebuilt_under_a_running_etcd_and_recovers_from_an_interrupted_copy() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let system_id = execute_sql(0, &["SELECT system_identifier FROM pg_control_system()"]);
        stack.save_snapshot(0);
        let delete_databases = |indexes: &[u16]| indexes.iter().for_each(|&index| delete_database(stack, index));
        restart_databases(stack, &MEMBER_INDEXES, || delete_databases(&MEMBER_INDEXES));
        stack.wait_until_redundant();
        let campaign_id = run_reference_campaign(farm);

        // The two current members need no declare-lost.
        stack.wait_until_current();
        restart_databases(stack, &MEMBER_INDEXES, || restore_database(stack, 0));
        stack.wait_until_redundant();
        assert!(stack.get_database_directory(0).with_extension(system_id).exists());

        // Member 1 has just started a copy when the other databases are lost.
        restart_databases(stack, &MEMBER_INDEXES, || {
            let directory = stack.get_database_directory(1);
            fs::rename(&directory, directory.with_extension("old")).unwrap();
            fs::create_dir_all(directory.join("base")).unwrap();
            fs::write(directory.join("backup_label"), "").unwrap();
            delete_databases(&[0, 2]);
        });
        campaign_id
    });
}

/// A crash recovery ends at the start of the next segment, so that of the snapshot ends where the new timeline starts.
#[test]
#[ignore = "needs the replicated stack"]
fn snapshot_of_a_primary_receives_the_log_before_that_primarys_crash() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let [primary_index, standby_indexes @ ..] = stack.find_members();
        execute_sql(primary_index, &["SELECT pg_switch_wal()", "CREATE TABLE commits (number INTEGER)"]);
        stack.save_snapshot(primary_index);
        stack.wait_until_redundant();
        assert_eq!(stack.find_members()[0], primary_index);
        execute_sql(primary_index, &["INSERT INTO commits VALUES (1)"]);

        // The primary has the latest log, and wins the comparison.
        standby_indexes.iter().for_each(|&index| stack.pause_postgresql(index));
        execute_sql(primary_index, &["SET synchronous_commit = local", "INSERT INTO commits VALUES (2)"]);
        restart_databases(stack, &MEMBER_INDEXES, || {});
        stack.wait_until_redundant();

        restart_databases(stack, &[primary_index], || restore_database(stack, primary_index));
        stack.wait_until_redundant();
        for index in MEMBER_INDEXES {
            assert_eq!(execute_sql(index, &["SELECT min(number) FROM commits"]), "1", "member {index}");
        }
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn standbys_that_have_only_the_crash_recovery_of_a_winner_belong_to_its_term() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let [primary_index, standby_indexes @ ..] = stack.find_members();
        // Without their markers, the standbys wait for the primary's position.
        let remove_standby_files = |patterns: &str| {
            for index in standby_indexes {
                let mut command = Command::new("sh");
                command.args(["-c", &format!("cd pg_wal && rm pgsql_tmp.caught-up {patterns}")]);
                run_command(command.current_dir(stack.get_database_directory(index))).assert_exit_code(0);
            }
        };
        stack.wait_until_current();
        standby_indexes.iter().for_each(|&index| stack.pause_postgresql(index));
        execute_sql(primary_index, &["SET synchronous_commit = local", "CREATE TABLE unreplicated ()"]);
        restart_databases(stack, &MEMBER_INDEXES, || remove_standby_files(""));
        stack.wait_until_redundant();
        assert_eq!(stack.find_members()[0], primary_index);

        // The standbys have received the end of timeline 1, but no record of timeline 2.
        stack.wait_until_current();
        restart_databases(stack, &MEMBER_INDEXES, || remove_standby_files("00000002????????????????"));
        wait_until(|| {
            assert!(!stack.processes[&primary_index].read_output()[1].contains("have diverged"));
            stack.has_role(primary_index, "primary")
        });
        campaign_id
    });
}
