//! A standby that must copy the database again.

use super::{
    assert_scenario_loses_no_verdict, execute_sql, format_database_url, run_reference_campaign, write_unconfirmed_log,
};
use crate::farm::fixture::{Process, wait_until};
use std::fs;
use std::process::Command;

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
