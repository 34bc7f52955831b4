//! Installation, credentials and upgrades.

use super::{
    ETCD_PEER_PORT_OFFSET, MEMBER_INDEXES, PASSWORD, PATRONI_PORT_OFFSET, Stack, format_address, format_database_url,
    run_in_namespaces,
};
use crate::farm::fixture::{Process, REFERENCE_OPTIONS, assert_reference_verdicts, wait_until};
use crate::fixture::{get_repository_root, run_command};
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

/// Makes the stack's members find the shell script `text` as the program `name`.
fn install_mock_program(stack: &Stack, name: &str, text: &str) {
    // A process that another thread starts must not inherit a writable descriptor of the script.
    let script = r#"mkdir -p patroni/bin && printf '#!/bin/sh\n%s\n' "$2" > patroni/bin/$1 && chmod +x patroni/bin/$1"#;
    run_command(Command::new("sh").args(["-c", script, "sh", name, text]).current_dir(&stack.directory))
        .assert_exit_code(0);
}

#[test]
#[ignore = "needs the replicated stack"]
fn patroni_with_replication_bugs_or_of_an_untested_series_is_refused() {
    run_in_namespaces(|farm| {
        let stack = Stack::new(&farm);
        for version in ["4.1.5", "4.0.10", "3.0.3", "5.0.0"] {
            install_mock_program(&stack, "patroni", &format!("echo patroni {version}"));
            let mut command = stack.create_command("run");
            let process = Process::spawn(command.args(["--index", "0", "--data-directory"]).arg(&stack.directory));
            wait_until(|| !process.read_output()[1].is_empty());
            assert!(process.read_output()[1].contains("~=4.1.6"), "{version} was accepted");
            process.wait_for_exit().assert_exit_code(2).assert_contains(version);
        }
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn etcd_gets_the_name_that_its_release_has_for_an_option() {
    run_in_namespaces(|farm| {
        let mut stack = Stack::new(&farm);
        install_mock_program(&stack, "patroni", "echo patroni 4.1.10");
        // The help of etcd 3.5, 3.6 and 3.7, one per member. 3.6 refuses to get both names.
        let script = r#"old=--experimental-peer-skip-client-san-verification new=--peer-skip-client-san-verification
            case "$1 $PWD" in
                --help*0) echo "  $old 'false'" ;;
                --help*1) echo "  $old 'false'"; echo "  $new 'false'" ;;
                --help*2) echo "  $new 'false'" >&2 ;;
                *) echo "etcd $* $(env | grep ETCD_) started"; exec sleep 1000 ;;
            esac"#;
        install_mock_program(&stack, "etcd", script);
        MEMBER_INDEXES.into_iter().for_each(|index| stack.start_member(index));
        for (process, prefix) in stack.processes.values().zip(["--experimental-", "--", "--"]) {
            process.wait_for_text(" started");
            let output = process.read_output()[0].clone();
            assert!(output.contains(&format!(" {prefix}peer-skip-client-san-verification ")), "{output}");
            assert_eq!(output.to_lowercase().matches("verification").count(), 1, "{output}");
        }
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn members_that_start_new_etcd_clusters_separately_agree_on_one() {
    run_in_namespaces(|farm| {
        let mut stack = Stack::new(&farm);
        install_mock_program(&stack, "patroni", "echo patroni 4.1.6");
        let wait_for_etcd = |stack: &Stack, index| {
            wait_until(|| stack.get_member_directory(index).join("etcd/member/wal").exists());
        };
        stack.start_member(0);
        wait_for_etcd(&stack, 0);
        stack.signal_member(0, Signal::STOP);
        stack.start_member(1);
        wait_for_etcd(&stack, 1);
        stack.signal_member(0, Signal::CONT);
        wait_until(|| stack.processes.values().any(|process| process.read_output()[1].contains("restarts to join")));
        stack.call_etcd(0, &["put", "key", "value"]);
        assert_eq!(stack.call_etcd(1, &["get", "--print-value-only", "key"]), "value\n");
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn member_is_reachable_despite_a_loopback_name_or_a_strict_umask() {
    run_in_namespaces(|farm| {
        let stack = Stack::new(&farm);
        install_mock_program(&stack, "patroni", "echo patroni 4.1.6");
        let create_command = || {
            let mut command = stack.create_command("run");
            command.args(["--user", "nobody", "--index", "0", "--data-directory"]).arg(stack.directory.join("new"));
            command
        };
        let process = Process::spawn(create_command().args(["--members", "localhost,192.0.2.1:7414,192.0.2.1:7418"]));
        process.wait_for_exit().assert_exit_code(2).assert_contains("localhost resolves to 127.0.0.1");

        rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o027));
        let _process = Process::spawn(&mut create_command());
        wait_until(|| stack.directory.join("new/member-0").exists());
        for path in ["new", "new/member-0"] {
            assert_eq!(stack.directory.join(path).metadata().unwrap().mode() & 0o777, 0o755, "{path}");
        }
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn upgrade_under_load_applies_the_settings_and_requires_credentials() {
    run_in_namespaces(|farm| {
        let mut farm = farm.with_diagnosis();
        let mut stack = Stack::new(&farm);
        let old_path =
            get_repository_root().join("crates/cargo-relaysim/tests/fixtures/previous-stack/replicated-stack.sh");
        let new_path = std::mem::replace(&mut stack.script_path, old_path);
        let mut stack = stack.start_as_ledger(&mut farm);
        stack.script_path = new_path;
        let count_open_ports = || {
            let addresses =
                MEMBER_INDEXES.map(|index| [0, ETCD_PEER_PORT_OFFSET].map(|offset| format_address(index, offset)));
            (addresses.as_flattened().iter())
                .flat_map(|address| ["http", "https"].map(|scheme| format!("{scheme}://{address}/version")))
                .map(|url| run_command(Command::new("curl").args(["--insecure", "--http1.1", "--noproxy", "*", &url])))
                .filter(|output| output.stdout.contains("etcdserver"))
                .count()
        };
        let count_plaintext_ports = || {
            let outputs = MEMBER_INDEXES.map(|index| {
                let url = format!("http://{}/patroni", format_address(index, PATRONI_PORT_OFFSET));
                [
                    run_command(Command::new("curl").args(["--noproxy", "*", &url])),
                    run_command(
                        Command::new("psql").args(["-Xc;", &(format_database_url(index) + "?sslmode=disable")]),
                    ),
                ]
            });
            outputs.as_flattened().iter().filter(|output| output.exit_code == Some(0)).count()
        };
        assert_eq!((count_open_ports(), count_plaintext_ports()), (6, 6));

        let coordinator = farm.start_server(0, &["coordinator"]);
        let _worker = farm.start_worker("a", "[ -e is-upgraded ] || sleep 1");
        let client = farm.start_campaign(&REFERENCE_OPTIONS);
        client.wait_for_text("trace_hash");
        for index in stack.find_members() {
            stack.stop_member(index);
            stack.start_member(index);
            stack.wait_until_redundant();
            let settings_path = stack.get_database_directory(stack.find_members()[0]).join("patroni.dynamic.json");
            wait_until(|| fs::read_to_string(&settings_path).unwrap().contains("maximum_lag_on_failover"));
        }
        fs::write(farm.get_path("is-upgraded"), "").unwrap();
        assert_reference_verdicts(client.wait_for_exit());
        assert_eq!((count_open_ports(), count_plaintext_ports()), (0, 0));

        drop(coordinator);
        stack.export_environment(&mut farm);
        let _coordinator = farm.start_server(0, &["coordinator"]);
        farm.run_relaysim(&["farm", "list"]).assert_exit_code(0);
        let output =
            run_command(stack.create_command("environment").env("RELAYSIM_STACK_PASSWORD", "passwordOfAnotherStack"));
        let mut command = Command::new(env!("CARGO_BIN_EXE_relaysim"));
        command.envs(output.stdout.lines().map(|line| line.split_once('=').unwrap()));
        command
            .env("PGPASSWORD", PASSWORD)
            .env("RELAYSIM_TOKEN", "token-of-another-farm")
            .current_dir(&stack.directory);
        Process::spawn(command.args(["farm", "coordinator", "--listen=127.0.0.1:0"]))
            .wait_for_text("invalid peer certificate");
        let mut command = stack.create_command("declare-lost");
        stack.stop_member(0);
        let output =
            run_command(command.args(["--index", "0"]).env("RELAYSIM_STACK_PASSWORD", "passwordOfAnotherStack"));
        output.assert_exit_code(2).assert_contains("no quorum");
    });
}
