# What production-style programs still cost

The causes are in [thread-switches.md](thread-switches.md), [process-prefetch.md](process-prefetch.md), [dead-block-templates.md](dead-block-templates.md) and [network-cliffs.md](network-cliffs.md).
