# Downloading only what a run needs

## Problem

In a campaign with 1,000 workers, the median one started its first run 89 s after the submission, and the last after 128 s. Each downloaded the build from two
coordinators behind one proxy: 17 GB at about 1.2 Gbit/s, while 24 core-hours were idle.

## Sizes

The profile-guided `relay-chain` build has 82.9 MB, of which a run loads 15.4 MB.

| Zstandard level | The whole build | Its loaded part and trailers | Time for the latter |
| --- | --- | --- | --- |
| 3 | 17.5 MB | **5.6 MB** | 0.12 s |
| 9 | 15.6 MB | 5.0 MB | 0.6 s |
| 19 | | 4.5 MB | 8.7 s |

## Options

| Option | Judgement |
| --- | --- |
| A higher level | A tenth. Level 9 was built first: with 200 new builds it took half of the coordinator's CPU time |
| A cache that the workers of a machine share | Not built. It does nothing for one worker per machine, and a paused worker would hold the others' lock |
| A second file from the client | Not built. Archived builds lack one, and a build would have two IDs |
| The coordinator derives a *run image*, with zeros in place of what is not loaded | **Built.** Offsets and trailers stay, so no other code knows the difference |

A run cannot read its own file, so only the resolution of a backtrace needs the rest. That one function first replaces the image with the whole build, at the same path. A panic in the user's
code has its location already. The image's section headers are zeros too, so any other reader of its debug information fails instead of finding no frame.

The worker verifies an image against a digest from the coordinator, which has verified the build. It takes the build's ID from the coordinator anyway.

## Open

- The start of 1,000 real workers was not measured again. At the same bandwidth, the last would start after about 40 s.
- Concurrent downloads share the link equally, so all end late. Serving them in order would halve the mean wait.
- The scheduler still estimates a download from the size of the whole build.
- A worker that needs the line tables downloads the loaded part again.
