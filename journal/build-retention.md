# Deleting old builds

## Problem

Each edit left an executable of 59 MB in `.relaysim/builds`. A build must stay if a bundle was ever saved for it, since that bundle can have been moved,
and while a concurrent or resumable campaign needs it.

## Options

| Option | Why not |
| --- | --- |
| Delete the builds that no bundle in the directory names | A bundle can have been moved or attached to a ticket, and reading 50,000 of them is slow |
| Ask the ledger | `--farm`, `cargo test` and `shrink` archive builds without it, and users delete it |
| A marker for each build to keep | A crash before the marker, or a build of an earlier release, loses a bundle's build |
| **A claim per command, which only a clean end removes** | Chosen. Every unexpected end keeps the build |

Only the last was built. A command removes its claim if it exits with 0, and no bundle in the directory is newer than the claim. That covers tolerated
failures, saved passes and slow attempts without a hook in the store. The three latest unclaimed builds stay, for `--executable`.

## Open work

A build stays for good after an interruption or a usage error, even if its campaign is completed later, and so does every build of 0.1.1. With the digest of the
campaign as the claim's name, its completion could remove it.
