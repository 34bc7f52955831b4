# A power loss kept changes that were not synced

**Found by** the independent test of the facades. The last two rows were recorded limits.

| Never lost | Cause | Fix |
| --- | --- | --- |
| Data of a file with a live writable mapping | The kill came after the loss, and copied the mapping over its result | The loss first stores and detaches the host's mappings |
| The last, partial block of a file alone | Each block that ended beyond the old length counted as appended | Only one with surviving appended bytes does |
| A change of a directory before 4,096 later ones | The log dropped its oldest entries, which counted as a sync | They are merged into one change, by entry. Files that were created and removed cancel out, so the log stays bounded |
| Any change of a directory, once the run had written 256 MiB | All hosts were synced, to free deleted files | The changes are merged and large logs are discarded first. Only if that is not enough are they synced |
| Only the last of several writes to one block | A block had a synced and a latest version | It also keeps the one before its latest write |

A new private mapping also missed the stores of a shared one. It now stores them before it loads the file.

**Rejected.** An unbounded log keeps every deleted file, so a host with many temporary files would reach the limit on inodes.

**Cost.** A repeated write to an unsynced block copies that block. The property test of `contents.rs` accepted the synced and the latest
value of each byte; it now also accepts that before the latest write to its block.

**Still open.** A sync of any directory that changed later syncs all earlier changes, as a commit of ext4's journal does, although POSIX
does not promise it. Losing the changes of each directory independently was not built; see [file-system.md](file-system.md#power-loss).
Older versions of a block, and versions between two truncations, never appear.

**Tests.** `end_to_end/sources/processes/files.rs` and `merged_changes_are_lost_together_until_their_directory_is_synced`.
`sync_of_another_directory_fails_by_seed` is expected to fail.
