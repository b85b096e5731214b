# An independent check of caches, the master's stages and fan-outs

## Found and fixed

| what | how it showed |
|---|---|
| A stale "absent" outlived a failover | A master takes the interest of a silent cacher that has lost the right to it. If it died before the creation, [the horizon](../horizon.md) let that client keep its cache, and no later master knew to tell it. Found by reading; the script is `cache_horizon_interest`. |
