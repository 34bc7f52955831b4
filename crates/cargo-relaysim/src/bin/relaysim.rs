//! The `relaysim` executable.

fn main() -> std::process::ExitCode {
    cargo_relaysim::run_command_line("relaysim", std::env::args_os().skip(1))
}
