//! A member returns with an earlier copy of its disk, or with a log that another history has replaced.

use super::{
    LOG_COMPARISON_MESSAGE, MEMBER_INDEXES, Stack, assert_scenario_loses_no_verdict, execute_sql,
    run_reference_campaign, signal_processes, write_unconfirmed_log,
};
use crate::farm::fixture::{Farm, wait_until};
use crate::fixture::run_command;
use rustix::process::Signal;
use std::fs;
use std::process::Command;

#[test]
#[ignore = "needs the replicated stack"]
fn primary_that_returns_with_an_old_disk_loses_no_verdict() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, ..] = stack.find_members();
        stack.save_snapshot(primary_index);
        let campaign_id = run_reference_campaign(farm);
        stack.kill_members(&[primary_index]);
        stack.start_from_snapshot(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn two_restarted_members_elect_the_current_disk_once_the_third_is_declared_lost() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        // After a failover, the remaining standby's last restartpoint is on the previous timeline.
        let [lost_index, ..] = stack.find_members();
        stack.kill_members(&[lost_index]);
        stack.start_member(lost_index);
        stack.wait_until_redundant();
        let mut indexes = stack.find_members();
        indexes.sort_by_key(|&index| index == lost_index);
        let [primary_index, standby_index, _] = indexes;

        stack.save_snapshot(primary_index);
        let campaign_id = run_reference_campaign(farm);
        stack.declare_lost(lost_index).assert_exit_code(2).assert_contains("is running");
        stack.kill_members(&MEMBER_INDEXES);
        stack.start_from_snapshot(primary_index);
        stack.start_member(standby_index);
        assert_election_needs_declaration(stack, standby_index, lost_index);
        campaign_id
    });
}

/// Starts the lost member afterwards.
#[track_caller]
fn assert_election_needs_declaration(stack: &mut Stack, expected_index: u16, lost_index: u16) {
    stack.assert_member_waits(expected_index, &format!("member-{lost_index}: unknown"));
    stack.declare_lost(lost_index).assert_exit_code(0);
    assert_eq!(stack.find_members()[0], expected_index);
    stack.start_member(lost_index);
}

#[test]
#[ignore = "needs the replicated stack"]
fn running_standby_replaces_an_old_primary_once_the_third_is_declared_lost() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, stopped_index, running_index] = stack.find_members();
        stack.save_snapshot(primary_index);
        let campaign_id = run_reference_campaign(farm);
        stack.kill_members(&[primary_index, stopped_index]);
        stack.start_from_snapshot(primary_index);
        assert_election_needs_declaration(stack, running_index, stopped_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn primary_with_an_old_disk_waits_although_no_running_member_has_the_verdicts() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let indexes = stack.find_members();
        restore_snapshot_beside_lagging_member(farm, stack, indexes)
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn only_synchronous_standby_with_an_old_disk_waits_for_the_primary() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, standby_index, lagging_index] = stack.find_members();
        restore_snapshot_beside_lagging_member(farm, stack, [standby_index, primary_index, lagging_index])
    });
}

/// The two members that lack a campaign's verdicts form a quorum before the third returns. Neither disk shows that the
/// lagging member was removed from the synchronous standbys.
fn restore_snapshot_beside_lagging_member(farm: &Farm, stack: &mut Stack, indexes: [u16; 3]) -> String {
    let [restored_index, current_index, lagging_index] = indexes;
    stack.signal_member(lagging_index, Signal::STOP);
    stack.save_snapshot(restored_index);
    stack.kill_members(&[lagging_index]);
    let campaign_id = run_reference_campaign(farm);
    stack.kill_members(&MEMBER_INDEXES);
    stack.start_member(lagging_index);
    stack.start_from_snapshot(restored_index);
    stack.assert_member_waits(restored_index, LOG_COMPARISON_MESSAGE);
    stack.assert_member_waits(lagging_index, LOG_COMPARISON_MESSAGE);
    stack.start_member(current_index);
    campaign_id
}

#[test]
#[ignore = "needs the replicated stack"]
fn paused_standby_and_an_old_disk_wait_for_the_primary() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, restored_index, paused_index] = stack.find_members();
        stack.signal_member(paused_index, Signal::STOP);
        stack.save_snapshot(restored_index);
        let campaign_id = run_reference_campaign(farm);
        stack.kill_members(&[primary_index, restored_index]);
        stack.start_from_snapshot(restored_index);
        stack.signal_member(paused_index, Signal::CONT);
        stack.assert_member_waits(paused_index, LOG_COMPARISON_MESSAGE);
        stack.assert_member_waits(restored_index, LOG_COMPARISON_MESSAGE);
        stack.start_member(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn primary_without_a_synchronous_standby_waits_for_every_member_that_is_not_declared_lost() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        let indexes @ [primary_index, standby_index, lost_index] = stack.find_members();
        exclude_standbys(stack, indexes);
        write_unconfirmed_log(primary_index);
        stack.kill_members(&MEMBER_INDEXES);
        [primary_index, standby_index].into_iter().for_each(|index| stack.start_member(index));
        assert_election_needs_declaration(stack, primary_index, lost_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn later_log_is_elected_although_only_the_old_disk_was_electable() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let indexes @ [primary_index, standby_indexes @ ..] = stack.find_members();
        stack.save_snapshot(primary_index);
        let campaign_id = run_reference_campaign(farm);
        exclude_standbys(stack, indexes);
        stack.kill_members(&MEMBER_INDEXES);
        standby_indexes.into_iter().for_each(|index| stack.start_member(index));
        stack.start_from_snapshot(primary_index);
        assert_ne!(stack.find_members()[0], primary_index);
        campaign_id
    });
}

pub(super) fn exclude_standbys(stack: &Stack, [primary_index, standby_indexes @ ..]: [u16; 3]) {
    standby_indexes.into_iter().for_each(|index| stack.pause_postgresql(index));
    wait_until(|| stack.read_patroni_key(primary_index, "sync").matches("member-").count() == 1);
}

#[test]
#[ignore = "needs the replicated stack"]
fn synchronous_standby_with_an_old_disk_waits_for_the_primary() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, standby_index, other_standby_index] = stack.find_members();
        stack.call_etcd(standby_index, &["put", "old-state", "present"]);
        let read_cluster_id = |stack: &Stack| {
            let response = stack.call_etcd(standby_index, &["get", "--write-out=json", "old-state"]);
            serde_json::from_str::<serde_json::Value>(&response).unwrap()["header"]["cluster_id"].as_u64().unwrap()
        };
        let old_cluster_id = read_cluster_id(stack);
        stack.save_snapshot(standby_index);
        let campaign_id = run_reference_campaign(farm);
        stack.kill_members(&[primary_index, standby_index]);
        stack.start_from_snapshot(standby_index);
        // The old disk's etcd does not vote, so the running standby gets no quorum.
        wait_until(|| {
            assert!(!stack.has_role(standby_index, "primary") && !stack.has_role(other_standby_index, "primary"));
            stack.processes[&other_standby_index].read_output()[1].contains("probe_local_etcd has not succeeded")
        });
        let expected_message = format!("member-{primary_index}: unknown");
        stack.assert_member_waits(other_standby_index, &expected_message);

        stack.kill_members(&[other_standby_index]);
        stack.start_member(other_standby_index);
        stack.assert_member_waits(other_standby_index, &expected_message);
        stack.assert_member_waits(standby_index, &expected_message);
        assert_eq!(stack.call_etcd(standby_index, &["get", "old-state"]), "");
        assert_ne!(read_cluster_id(stack), old_cluster_id);
        stack.start_member(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn preallocated_or_unreadable_segment_does_not_elect_an_old_disk() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, restored_index, empty_index] = stack.find_members();
        stack.save_snapshot(restored_index);
        let campaign_id = run_reference_campaign(farm);
        let [last_path, next_path] = [0, 16 << 20].map(|offset| {
            let statement = format!("SELECT pg_walfile_name(pg_current_wal_lsn() + {offset})");
            stack.get_database_directory(primary_index).join("pg_wal").join(execute_sql(primary_index, &[&statement]))
        });
        stack.kill_members(&MEMBER_INDEXES);
        // pg_waldump fails if the preallocated segment is listed first. tmpfs lists the newest file first.
        let script =
            "mv pg_wal saved && mount --mkdir --types=tmpfs log pg_wal && cp --archive saved/. pg_wal && rm -r saved";
        run_command(Command::new("sh").args(["-c", script]).current_dir(stack.get_database_directory(primary_index)))
            .assert_exit_code(0);
        // Reading a directory fails.
        let saved_path = last_path.with_file_name("saved-segment");
        fs::rename(&last_path, &saved_path).unwrap();
        fs::create_dir(&last_path).unwrap();
        fs::remove_dir_all(stack.get_member_directory(empty_index)).unwrap();
        [primary_index, empty_index].into_iter().for_each(|index| stack.start_member(index));
        stack.start_from_snapshot(restored_index);
        stack.assert_member_waits(restored_index, &format!("member-{primary_index}: unknown"));
        stack.assert_member_waits(primary_index, "cannot read the log position");

        stack.kill_members(&[primary_index]);
        fs::remove_dir(&last_path).unwrap();
        fs::rename(&saved_path, &last_path).unwrap();
        fs::write(&next_path, vec![0; 16 << 20]).unwrap();
        let owner_id = std::os::unix::fs::MetadataExt::uid(&last_path.metadata().unwrap());
        std::os::unix::fs::chown(next_path, Some(owner_id), None).unwrap();
        stack.start_member(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn longer_log_of_an_abandoned_timeline_is_not_elected() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [deposed_index, standby_indexes @ ..] = stack.find_members();
        super::failover::kill_primary_with_unreplicated_log(stack, deposed_index, standby_indexes);
        let [primary_index, ..] = stack.find_members();
        let campaign_id = run_reference_campaign(farm);
        let empty_index = standby_indexes.into_iter().find(|&index| index != primary_index).unwrap();
        stack.kill_members(&MEMBER_INDEXES);
        fs::remove_dir_all(stack.get_member_directory(empty_index)).unwrap();
        [empty_index, deposed_index].into_iter().for_each(|index| stack.start_member(index));
        stack.assert_member_waits(deposed_index, LOG_COMPARISON_MESSAGE);
        stack.start_member(primary_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn member_that_was_promoted_alone_and_declared_lost_is_not_elected() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [primary_index, standby_index, lost_index] = stack.find_members();
        stack.kill_members(&[primary_index, standby_index]);
        // Without a quorum, Patroni would revert the promotion.
        stack.signal_member(lost_index, Signal::STOP);
        signal_processes(&stack.get_database_directory(lost_index), Signal::CONT);
        assert_eq!(execute_sql(lost_index, &["SELECT pg_promote()"]), "t");
        write_unconfirmed_log(lost_index);
        stack.kill_members(&[lost_index]);
        [primary_index, standby_index].into_iter().for_each(|index| stack.start_member(index));
        wait_until(|| stack.declare_lost(lost_index).exit_code == Some(0));
        stack.find_members();
        let campaign_id = run_reference_campaign(farm);

        // Patroni's exit starts a log comparison, without the delay of a new etcd cluster.
        [primary_index, standby_index].into_iter().for_each(|index| stack.pause_postgresql(index));
        stack.start_member(lost_index);
        let key = format!("/relaysim/commit-lsn/member-{lost_index}");
        wait_until(|| stack.call_etcd(primary_index, &["get", "--print-value-only", &key]).contains(':'));
        for index in [primary_index, standby_index] {
            signal_processes(&stack.get_member_directory(index).join("postgresql"), Signal::KILL);
        }
        assert_ne!(stack.find_members()[0], lost_index);
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn backups_of_one_stopped_member_at_a_time_can_be_restored() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let campaign_id = run_reference_campaign(farm);
        for index in MEMBER_INDEXES {
            stack.stop_member(index);
            stack.save_snapshot(index);
            stack.start_member(index);
            stack.wait_until_redundant();
        }
        stack.kill_members(&MEMBER_INDEXES);
        for index in MEMBER_INDEXES {
            // A database behind a symlink must not count as missing.
            let (link, target) =
                (stack.get_snapshot_directory(index).join("postgresql"), farm.get_path(&format!("volume-{index}")));
            fs::rename(&link, &target).unwrap();
            std::os::unix::fs::symlink(target, link).unwrap();
            stack.start_from_snapshot(index);
        }
        campaign_id
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn disk_from_before_a_rebuild_rejoins_and_keeps_its_database() {
    assert_scenario_loses_no_verdict(|farm, stack| {
        let [restored_index, ..] = stack.find_members();
        let system_id = execute_sql(restored_index, &["SELECT system_identifier FROM pg_control_system()"]);
        write_unconfirmed_log(restored_index);
        stack.save_snapshot(restored_index);
        stack.kill_members(&MEMBER_INDEXES);
        for index in MEMBER_INDEXES {
            fs::remove_dir_all(stack.get_member_directory(index)).unwrap();
            stack.start_member(index);
        }
        stack.wait_until_redundant();
        let campaign_id = run_reference_campaign(farm);
        stack.kill_members(&MEMBER_INDEXES);
        // `cp -r` also changes the owner.
        let script =
            format!("rm -r member-{restored_index} && cp -r snapshot-{restored_index} member-{restored_index}");
        run_command(Command::new("sh").args(["-c", &script]).current_dir(&stack.directory)).assert_exit_code(0);
        MEMBER_INDEXES.into_iter().for_each(|index| stack.start_member(index));
        discard_diverged_log(stack, restored_index);
        stack.wait_until_redundant();
        assert!(stack.get_database_directory(restored_index).with_extension(system_id).exists());
        campaign_id
    });
}

/// Asserts that both other members wait until the running member `lost_index` is declared lost.
#[track_caller]
pub(super) fn discard_diverged_log(stack: &Stack, lost_index: u16) {
    let expected_message = format!("and member-{lost_index} have diverged");
    for index in MEMBER_INDEXES {
        stack.assert_member_waits(index, if index == lost_index { "have diverged" } else { &expected_message });
    }
    stack.declare_lost(lost_index).assert_exit_code(0);
    assert_ne!(stack.find_members()[0], lost_index);
}
