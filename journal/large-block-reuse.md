# Reusing large blocks

## Problem

Blocks above 4 KiB came straight from `talc`. hyper allocates and frees a read buffer of 8 KiB for most messages. In `segment-cache`, 5.3% of the samples
were in `talc`, and 3.9% at one load: the walk through a bin of gaps, most of which are a little too small for 8,192 bytes and a tag. Each gap is a cache miss.
[An earlier change](tcp-proxy-speed.md#each-change) had avoided the walk only for irregular sizes.

## Options

Switches in one `--release` executable at full size. The variants took turns of 50 ms on one core of a busy machine (family 25, model 17), in 2 rounds.
Cells are speeds in user time, and trace hashes were equal.

| Option | `segment-cache`, 40 s | 100 s | Peak memory | `tcp-proxy` | `signalling` |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 1 | 1,190 MiB | 1 | 1 |
| Request the least size of the next bin for every size | 1.07 | | 1,337 MiB | 1.00 | |
| **Keep the 16 blocks that were freed last, and reuse one with the same layout** | 1.09 | 1.06 | 1,186 MiB | 1.00 | 1.01 |
| Both | | 1.06 | 1,265 MiB | | |

The list also returns a block that is more likely in the cache. It holds at most 2 MiB. Its blocks have no record in the table of owners, so they count
as free for the memory limit. The experiment kept only byte buffers; the code keeps every layout.
