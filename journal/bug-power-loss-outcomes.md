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

## Directories, the size limit and earlier versions

These three were recorded limits of the first fix.

| Never lost | Cause | Fix |
| --- | --- | --- |
| A rename, after a sync of any directory that changed later | One ordered log per host | A graph of changes. Each depends on the previous one of its directories, and a sync stores only what its directory depends on |
| Any change, with more than 256 MiB of files | All hosts were synced to free deleted files | Nothing is synced. Deleted files have their own limit, and a read of a restored one that was discarded is `unsupported` |
| A version between two truncations, or an older one of a block | Only the latest was kept | Each file keeps one earlier version, a uniform sample by the run's seed |

Independent entries had been rejected because they can duplicate a directory or make a cycle. A rename is one change, and depends
on the links of its destination's ancestors. The latest surviving move of a cycle would thus have had that cycle when it was made.
Old changes are merged only if every possible sync stores all or none of them. The first version decided that with a set per change.
An independent test found that 400,000 renames into 4,096 directories then ended as a `hang`. The set is now a mask of 128 bits, which is exact
for about 40 directories and merges more beyond that.

A sync of a new directory also stores its creation. POSIX does not promise that, but `create_dir_all` without a sync of the parent is
in `examples/deployed-relay` too, and is safe on the journaling file systems. The creation is a change of its own, or such a sync would
store the other entries of the parent.

**Cost.** A program that syncs the wrong directory now fails. Files can take three times 256 MiB. The property test of `contents.rs`
accepted the last two versions of a byte, and now accepts each one since the last sync.

**Tests.** `end_to_end/sources/processes/files.rs`, and those of `filesystem/tree.rs` and `contents.rs`.

## Many directories, and the limit on earlier versions

An audit of the manual found that these two limits had weakened its promise.

| Never lost | Cause | Fix |
| --- | --- | --- |
| 172 of 299 renames, after a sync of one of 300 directories | The syncs shared the 128 bits of a mask | The syncs that depend on each change are counted exactly, 128 per pass over an array. Changes with one dependent need no count |
| The latest version of the largest file, beyond 256 MiB of earlier versions | The largest were always discarded | The seed orders the files, so each keeps its version in some seeds |

**Cost.** A merge takes the number of changes times that of connected directories, divided by 128. 400,000 renames into 4,096 directories
took 15.5 s on a loaded machine, where the mask had taken 14 s in another measurement.

**Tests.** `sync_stores_no_old_change_of_another_directory` and `earlier_version_of_each_file_can_survive_the_size_limit`.
