# The baseline

Commit `34be59523b657739d690caa6e7ffe3bd39f4f7e0`, tagged `baseline`: the first cell that does the main job from start to
finish. Nothing in it had been tuned. Later versions are measured against it.

On one otherwise idle 32-core virtual machine (AMD EPYC, 128 GiB, one disk), servers and clients together:

```
make build
bin/bastion-lab run lab/workloads/NAME.yaml [--scale 0.1]
```

Each of these runs ended with **no violation, lost session, failed operation, unprovoked election or accepted stale write**.

| | `frozen-leaders` | `fanout` | `tallowmere` at 0.1 | `tallowmere` at 1, three runs |
|---|---|---|---|---|
| sessions | 9,000 | 31,000 | 9,000 | 90,000 |
| answers checked | 2.6 M | 8.8 M | 4.1 M | 41 M each |
| `worst_second_p99_ms` | 37.9 | 313 | 315 | 75,595; 71,866; 55,459 |
| `steady_p99_ms` | 5.1 | 195 | 4.4 | 73,443; 57,966; 45,214 |
| `longest_gap_ms` | 48 | 74 | 321 | 2,189; 3,155; 1,793 |
| read p99, ms | 0.9 | 164 | 1.1 | 73,887; 51,137; 37,883 |
| `cache_hit_ratio` | 1.000 | 0.916 | 0.988 | 0.88; 0.91; 0.93 |
| `held.max_ms` | | | 2,796 | 83,165; 60,789; 48,471 |
| `driver_lag_p99_ms` | 0.9 | 90 | 0.9 | 72,545; 42,681; 28,203 |
| `server_cpu_s` | 371 | 419 | 263 | 1,110; 1,088; 1,060 |
| `server_rss_mib` | 1,723 | 3,682 | 4,447 | 30,223; 30,094; 29,753 |

- `frozen-leaders`: 200 holders woke and wrote under their old sequencers, and none was accepted. Their successors were
  readable 11.6 s (median) after they fell silent.
- `fanout`: the five healthy publishes were acknowledged in 165 to 224 ms, and the last of 30,000 watchers was current in 282
  to 458 ms. The sixth outwaited its frozen cacher in 3,339 ms.
- A cache hit took 128 ns and no allocation (`go test -bench CacheHit`, on an Intel Xeon).

**At full size it is right, and hopelessly slow.** The warm-up begins with 400,000 reads a second and empty caches. The
drivers fall behind at once and spend the whole run catching up, so these figures are mostly their own lag.

Three more runs at scale 1, made later on a machine of the same kind, were worse: two lost sessions (95 and 3), and in one of
those the drivers never caught up. There was still no violation. The cause is the storm of reconnections in [bugs.md](bugs.md).
