//! The examples that end each subcommand's `--help`.

use crate::exit::EXIT_CODE_HELP;

/// Command lines, each with the name of the command whose help shows it.
const EXAMPLES: &[(&str, &str)] = &[
    ("relaysim", "cargo relaysim init"),
    ("relaysim", "cargo relaysim run --seeds 0..1000"),
    ("relaysim", "relaysim replay failure.bundle"),
    ("init", "cargo relaysim init"),
    ("init", "cargo relaysim init --package relay"),
    ("run", "cargo relaysim run --seeds 0..1000"),
    ("run", "cargo relaysim run echo_survives_restart --seeds 7 --schedule faults.toml"),
    ("run", "cargo relaysim run --parameter session_count=500 --report report.html"),
    ("replay", "relaysim replay failure.bundle --log debug --host 'edge-*' --last 2s"),
    ("replay", "relaysim replay failure.bundle --debug"),
    ("open", "relaysim open failure.bundle"),
    ("open", "relaysim open failure.bundle --memory 4GiB --log info,relay=trace"),
    ("export", "relaysim export failure.bundle --output failure.export"),
    ("recheck", "cargo relaysim recheck failure.bundle"),
    ("recheck", "cargo relaysim recheck failure.bundle -- --features quic"),
    ("compare", "relaysim compare playback --old main.build --new branch.build --seeds 0..1000"),
    ("compare", "relaysim compare playback --old main.build --new branch.build --max-increase stall_ms.p90=10%"),
    ("shrink", "relaysim shrink failure.bundle --output small.toml"),
    ("explain", r"relaysim explain failure.bundle --log debug --log-matches 'session_id=22\b'"),
    ("explain", "relaysim explain failure.bundle --causality"),
    ("explain", "relaysim explain failure.bundle --output page.html"),
    ("trace", "relaysim trace failure.bundle --host edge-3 --last 2s --log debug --payloads"),
    ("trace", "relaysim trace failure.bundle --payload-contains 0000000000000016"),
    ("trace", "relaysim trace failure.bundle --output capture.pcapng"),
    ("tasks", "relaysim tasks failure.bundle --host edge-3 --at-time 212s"),
    ("farm", "relaysim farm up --workers 8"),
    ("farm", "cargo relaysim run --seeds 0..50000 --farm http://127.0.0.1:7400"),
    ("up", "relaysim farm up --workers 8"),
    ("coordinator", "relaysim farm coordinator --data-directory /var/lib/relaysim"),
    ("worker", "relaysim farm worker --farm http://127.0.0.1:7400 --jobs 4"),
    ("list", "relaysim farm list --farm http://127.0.0.1:7400"),
    ("attach", "relaysim farm attach 12 --farm http://127.0.0.1:7400 --report report.html"),
    ("cancel", "relaysim farm cancel 12 --farm http://127.0.0.1:7400"),
    ("diagnose", "relaysim farm diagnose 12 --farm http://127.0.0.1:7400"),
    ("upload", "relaysim farm upload failure.bundle --farm http://127.0.0.1:7400"),
    ("prune", "relaysim farm prune --older-than 30d --farm http://127.0.0.1:7400"),
    ("copy-store", "relaysim farm copy-store --ledger-url postgres://relaysim@db1/relaysim --store-url s3://bucket"),
    ("completions", "relaysim completions bash > ~/.local/share/bash-completion/completions/relaysim"),
    ("completions", "relaysim completions fish > ~/.config/fish/completions/relaysim.fish"),
];

/// Adds the examples to `command` and its subcommands, and the exit codes to the root command and `run`.
pub fn add_examples(command: clap::Command) -> clap::Command {
    let examples = EXAMPLES.iter().filter(|(name, _)| *name == command.get_name());
    let mut text = examples.fold("Examples:".to_owned(), |text, (_, line)| text + "\n  " + line);
    if matches!(command.get_name(), "relaysim" | "run") {
        text = text + "\n\n" + EXIT_CODE_HELP;
    }
    command.after_help(text).mut_subcommands(add_examples)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;
    use clap::CommandFactory;

    #[test]
    fn every_example_parses() {
        for (_, line) in EXAMPLES {
            let words = shlex::split(line.split_once("relaysim ").unwrap().1).unwrap();
            let result = Command::command().try_get_matches_from(words.iter().take_while(|word| *word != ">"));
            result.unwrap_or_else(|error| panic!("{line}: {error}"));
        }
    }

    #[test]
    fn every_command_has_an_example() {
        let mut commands = vec![Command::command()];
        while let Some(command) = commands.pop() {
            assert!(EXAMPLES.iter().any(|(name, _)| *name == command.get_name()), "{command} has no example");
            commands.extend(command.get_subcommands().cloned());
        }
    }
}
