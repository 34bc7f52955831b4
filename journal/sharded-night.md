# A campaign of sharded runs

## Questions

One machine cannot answer these, because they concern differences between machines, and the loss of one.

1. What are the mean and the p99 of 500 full-size seeds of `video-fanout` and `quic-chain` with 8 shards, on ten 8-core machines with other tenants? What do they cost beside one shard?
2. Does each seed get one verdict when a worker is killed and another is paused, and does a fifth of the seeds have equal hashes on other machines?
3. [One machine of twelve](shards-on-farm-machines.md) made shards useless. Does steal time explain such machines?
