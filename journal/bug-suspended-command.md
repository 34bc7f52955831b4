# A suspended command blocked its output directory

A review of bad nights found it in 6 of 25 stops: Ctrl-Z during a write transaction kept SQLite's lock, and other commands waited for up to 600 s.

`run` now handles `SIGTSTP`: it waits for its transaction, and then stops itself. `suspended_local_command_does_not_block_its_output_directory` shows it.

No process can handle `SIGSTOP`, and SQLite cannot take a lock from a live holder. That case remains, and `stopped_writer_does_not_block_another` is marked as expected
to fail. Only a ledger for each campaign, or a server process, would remove it. After 3 s the blocked command now says what it waits for
(`command_names_its_wait_for_a_stopped_writer`).
