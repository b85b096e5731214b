# The long checks after the last fix

All of these ran once, at `0a145a4`, on one 32-core virtual machine. Later commits change only tests, the simulator and documents.
The [recorded check](recorded-check-final.md), the [reproductions](reproductions-final.md) and the [main job](main-job-after-the-fixes.md) have pages of their own.

## The simulator

| commit | seeds | violations |
|---|---|---|
| `96c98fb` | 9500001 to 9550000 | Four. Two were bugs, [in grace periods](../bugs/overtaken-keepalives-ended-a-grace-period.md) and [in probes](../bugs/follower-complained-of-probes-lost-in-its-own-cut.md), and two were [the simulator's](../bugs/simulated-operator-never-started-a-new-member.md). |
| `0a145a4` | 9600001 to 9650000 | One, which was [the simulator's](../bugs/simulator-counted-a-refusal-in-the-wrong-cell.md). |

## Torture

Seeds 27010601 to 27010603 ran side by side for 20 minutes each, on six cores. They had 3,237 faults and 4.2 million checked operations, and no violation.

## At full size

**No run had a violation, a lost session or leader, a failed operation or an unprovoked election.** Times are in ms.

| workload | p99 of changes in the worst second | of reads | p99 of the drivers' own lag | |
|---|---|---|---|---|
| `tallowmere`, in TLS | 138 | 4,597 | 3,536 | The simulator was still running beside it, at the lowest priority. The drivers fell seconds behind, which was not traced. |
| `sick-master` | 469 | 59 | 4.9 | Each of the five sick masters was replaced once. The one that was only cut off from the proxies stayed. |
| `frozen-leaders` | 80 | 3.7 | 0.7 | None of the 200 writes by woken holders was accepted. |
| `fanout` | 57 | 144 | 68 | All the watchers were current within 0.35 s of each write. |
| `bad-day` | 5,668 | 5,872 | 3,242 | The worst second was at the restart of the whole cell, when nothing was served for 4.1 s. |

`make burst-test` passed.
