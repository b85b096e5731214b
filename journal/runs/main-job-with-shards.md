# The main job at `eb2d71be`

Three alternating runs of `tallowmere` on an idle 32-core virtual machine, both builds under that commit's lab. Times are in ms.
None had a violation, a loss, a failed operation or an unprovoked election.

| | `b30bd03c` | `eb2d71be` |
|---|---|---|
| worst second | 87, 111, 82 | 82, 85, 82 |
| steady p99 | 16.4, 12.2, 11.8 | 13.6, 14.5, 14.3 |
| servers' CPU, s | 534, 501, 492 | 544, 589, 577 |
| servers' memory, thousands of MiB | 21 to 25 | 31 to 37 |
| drivers' CPU, s, median | 649 | 510 |
| CPU that the host withheld, s | 92, 2, 2 | 14, 11, 3 |

So the main job is **not yet as cheap as it was**: 15% more CPU at the servers, a steady p99 17% higher, and half as much memory again.
We did not trace the memory. Replicas now keep the log for an absent member, and a record for feeds.
The same release took a third as much memory in [earlier runs](main-job-at-version-4.md), and we do not know why.

On the same machine, at `eb2d71be`:

| | mark | measured |
|---|---|---|
| `tallowmere-zone`: the second of the loss | 1,000 | 105, 109 |
| changes held by dead caches | 3,000 | 2,374; 2,395 |
| its clients are current again, s | 30 | 8.1, 9.4 |
| the others' worst second meanwhile | 250 | **3,127; 4,634** |
| `tallowmere-short-grace`, cut to 40 s: the longest succession | 10,000 | 8,638 |

Neither run of the zone counts: at its return the drivers ran out of descriptors, and were 1.1 and 2.0 s late at p99.
