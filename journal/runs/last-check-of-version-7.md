# The last check of cell version 7

It ran at `7e7cc098`, on one machine of 32 cores, with its parts side by side. Two later changes to the product touch only `restore`, and a restored cell's calls to old host names.
It found no lost write, stale read or double holder. Three runs of torture failed, and none of those is fully traced.

## Torture

| seed | minutes | result |
|---|---|---|
| 27010905 | stopped after 8 of 30 | A replica never came back. The run's operations were not checked. |
| 27010911, 27010912, 27010914 | 6 each | no violation in 2.1 million operations |
| 27010913 | 6 | With every link 200 ms late, a new client waited 6.3 s, and a writer behind a silent cacher 5.6 s. |
| 27010915 | 6 | Two empty containers were still there 9 and 11 s after they were due. |

The five short runs were made to catch the first failure again, with those later changes, on four cores each.

**The replica** was killed and started at the end of `swap_directories`. It wrote no line, did not exit, and answered nothing for two minutes. The other four served. No stack was taken.
We read its start and the lab's, and found no wait without a bound. It did not recur in those five runs, or in 28,800 starts of killed replicas outside the lab.
We guessed that a signal had interrupted the lab's answer to an intercepted `fsync`. A flood of signals did not cause that.

**The containers** had been emptied just before several elections, one after about 7 s with no master. The cell counts only the time for which it runs, and the lab counts all of it. That this explains the delay is inferred. The lab's limit is unchanged.

**The slow links** were [close to the limit before](before-the-last-check.md#p10-when-every-link-is-200-ms-late). We did not trace these waits.

## The recorded check

An independent test made 31 runs: each of 29 themes, an upgrade, and a cell mixed with `10c139ec`. It judged 206 of the 289 promises on its list, many only in part.

- [ZooKeeper's ACL ends a watch untold](../bugs/zookeepers-acl-ends-a-watch-untold.md), in most runs.
- With 1 Mbit/s into a proxy, its watchers waited up to 15 s and its writers 10 s. `10c139ec` gave 9.7 s. The cause was not traced.
- A node that is deleted and made again while its watcher moves is told as changed, as in ZooKeeper.
- It put two more reports down to the check, one of them by inference.

## The simulator

20,020 new seeds had five violations.

| seed | what | our reading |
|---|---|---|
| 55601473, 205601662, 505600970 | A dead client's session stayed too long. | They have the message of the known bug of handovers, and were not traced. |
| 505600433 | A grace period was cut short. | It follows stops of clocks, like the known bug of those, and was not traced. |
| 85600676 | A ZooKeeper client believed in its session 0.46 s past the ledger's lease. | The master's clock had stopped twice, so its lease lasted longer than the ledger reckons. With that one comparison left out, the seed passes, and no session ends too soon. |

## The reproductions

| of | pass | other |
|---|---|---|
| `10c139ec` | 137 of 138 | An event still waits for a rare ping. |
| `b30bd03c` | 30 of 30 | |
| `a02c09d` | 105 of 119 | Eleven cannot set up, or need an example that is gone. Two fail as they did before, as recorded costs. One lost a leader of 20 on crowded cores, and passed twice on quieter ones. |

Copies of a few were mended for moved files, new fields and new flags: both of the power cuts, and the runbook's zones. Nobody checked those mends. Both scripts of power cuts passed; one left out its case at cell version 1.
kazoo's suite had 470 passes, and the 6 failures of reconfiguration, SASL and read-only mode.

## What the fixes cost the main job

`lab/workloads/tallowmere.yaml` ran alternately at `10c139ec` and `44d33313`, three times each, on a machine of its own. No run had a violation or lost a session.

| | `10c139ec` | `44d33313` |
|---|---|---|
| servers' CPU, s | 632, 637, 600 | 656, 643, 669 |
| steady p99 of changes, ms | 13.8, 14.9, 11.6 | 13.7, 15.0, 16.3 |
| worst second's p99, ms | 82, 88, 72 | 80, 88, 78 |
