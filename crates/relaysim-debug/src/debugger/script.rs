//! The commands with which gdb and lldb bring a run to its breakpoint.

use relaysim_format::protocol::RUN_ARGUMENT;
use std::path::{Path, PathBuf};

/// The run calls this at the requested event, so it reaches that event at full speed.
const BREAKPOINT_FUNCTION: &str = "relaysim_breakpoint";
/// The guard calls this for a signal that ends the run.
const FATAL_SIGNAL_FUNCTION: &str = "relaysim_report_fatal_signal";
/// The guard handles these in every run, so the debugger passes them on silently.
const GUARD_SIGNALS: &str = "SIGILL SIGSEGV SIGSYS SIGPROF";

/// Defines `print-static`. The guard's stubs start with the linked address of each relocatable section.
pub(super) const PRINT_STATIC_COMMAND: &str = "define print-static
set $static = &$arg0
set language c
set $index = 0
while $index < 8192 && ((unsigned long *) &relaysim_static_stubs)[$index] != (unsigned long) $static
set $index++
end
if $index < 8192 && (*(unsigned long **) &RELAYSIM_STUB_STATE)[$index]
set $static = (typeof($static)) (*(unsigned long **) &RELAYSIM_STUB_STATE)[$index]
end
set language auto
print *$static
end
document print-static
Show the current process's copy of the static with this path.
end
";

/// The process to debug.
pub(super) enum Target {
    /// The debugger starts the build with these standard streams.
    Launch { input_path: PathBuf, output_path: PathBuf },
    /// The fork of a snapshot waits for the debugger at its breakpoint.
    Attach { process_id: i32 },
}

fn quote_path(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("a path has no NUL").into_owned()
}

pub(super) fn list_lldb_commands(target: &Target) -> Vec<String> {
    vec![
        format!("breakpoint set --name {BREAKPOINT_FUNCTION}"),
        format!("breakpoint set --name {FATAL_SIGNAL_FUNCTION}"),
        match target {
            Target::Launch { input_path, output_path } => {
                let (input, output) = (quote_path(input_path), quote_path(output_path));
                format!("process launch --stop-at-entry --disable-aslr false -i {input} -o {output} -- {RUN_ARGUMENT}")
            }
            Target::Attach { process_id } => format!("process attach --pid {process_id}"),
        },
        format!("process handle --stop false --notify false --pass true {GUARD_SIGNALS}"),
        "continue".into(),
    ]
}

pub(super) fn list_gdb_commands(target: &Target, definition_paths: [&Path; 2]) -> Vec<String> {
    let settings = [
        format!("handle {GUARD_SIGNALS} nostop noprint pass"),
        format!("tbreak {BREAKPOINT_FUNCTION}"),
        format!("break {FATAL_SIGNAL_FUNCTION}"),
    ];
    let definitions = definition_paths.map(|path| format!("source {}", path.display()));
    definitions.into_iter().chain(settings).chain(list_gdb_start_commands(target)).collect()
}

fn list_gdb_start_commands(target: &Target) -> Vec<String> {
    match target {
        Target::Launch { input_path, output_path } => {
            vec![format!("run {RUN_ARGUMENT} < {} > {}", quote_path(input_path), quote_path(output_path))]
        }
        Target::Attach { process_id } => vec![format!("attach {process_id}"), "continue".into()],
    }
}

/// Defines `goto-event` and `goto-time`. Each writes its unit and argument to a FIFO, and executes the reply.
pub(super) fn define_goto_commands(request_path: &Path, reply_path: &Path) -> String {
    let script_path = reply_path.with_extension("gdb");
    let [request, reply, script] = [request_path, reply_path, &script_path].map(quote_path);
    let definitions = [("event", "the event with this index"), ("time", "this virtual time, such as 2.5s")];
    let definitions = definitions.map(|(unit, description)| {
        format!(
            "define goto-{unit}\nshell echo {unit} '$arg0' > {request} && cat {reply} > {script}\nsource {}\nend\n\
             document goto-{unit}\nMove the run backward or forward to {description}.\nend\n",
            script_path.display()
        )
    });
    definitions.concat()
}

/// Replaces the process. The user's breakpoints must not stop the new one before its position.
pub(super) fn format_goto_script(target: &Target) -> String {
    let start_commands = list_gdb_start_commands(target).join("\n");
    format!(
        "if $_thread != 0\nkill inferiors 1\nend\ndisable breakpoints\ntbreak {BREAKPOINT_FUNCTION}\n{start_commands}\n\
         enable breakpoints\n"
    )
}

pub(super) fn format_error_script(message: &str) -> String {
    format!("echo error: {}\\n\n", message.escape_default())
}
