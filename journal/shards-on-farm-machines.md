# Shards on farm machines

## Questions

The targets of shards are stated for 8-core farm machines, but all figures came from an idle 32-core machine with another processor.

1. With 8 shards on exactly 8 cores, whose hosts have other tenants, is each program's mean under 60 s, and 4 times as fast as 7153d485 on one of those cores?
2. Do 50 full-size seeds give one hash with 1, 2, 3 and 8 shards? That takes about 20 core-hours.
