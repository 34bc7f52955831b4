//! The executable behind `cargo relaysim`.

fn main() -> std::process::ExitCode {
    // Cargo passes the name of its subcommand as the first argument.
    let mut arguments = std::env::args_os().skip(1).peekable();
    arguments.next_if(|argument| argument == "relaysim");
    cargo_relaysim::run_command_line("cargo relaysim", arguments)
}
