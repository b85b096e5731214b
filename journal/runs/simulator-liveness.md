# The simulator's check of P10 while a fault lasts

Until 178acf1 the simulator required only that a cell recover within 45 s of its last fault. A master that served nobody for as long as it was
sick passed. Now every eleventh seed is a [liveness seed](../../lab/internal/sim/README.md#liveness-seeds), and the same sicknesses are among the faults of the storms.

A storm cannot have this check. Its faults overlap, so it would have to work out at each moment whether P10's conditions hold, and its leases are too short for a limit of 5 s to mean anything.

All figures are from a 32-core machine that was shared with other work. Times in the tables are simulated.

## The check fails on the old behaviour

**The cores of 7eb1e5a**, with the sicknesses and the check copied into that commit's simulator, fail 112 of 600 liveness seeds. Those cores take no hint from a closed connection, so the two false hang-ups did nothing there.

| seeds | sickness | first violation |
|---|---|---|
| 27, 19, 14 | narrow link, starved process, late packets | the sick master is still in office after 5 s |
| 25 | all links slow | a master as healthy as any other is deposed |
| 15 | master cut from the proxies | a client waits over 5 s |
| 8 | all disks slow | likewise |
| 1 each | all links slow, cut from one replica, cut from the replicas, proxy cut off | likewise |

**Each weakness alone**, patched into b3969af: `cd lab && go test ./mutants -run LivenessCheck -seeds 600 -v`.

| weakness | caught by liveness seed number | under |
|---|---|---|
| a master whose fixed lease has lapsed answers nothing | 36 | all links slow |
| a master ignores complaints that it is slow | 2 | late packets |
| a master does not watch its log | 3 | slow log |
| a master waits for its store for ever | 108 | stuck store |
| a master that hears nobody stays in office | 37 | cut from the replicas |
| a proxy does not go through a follower | 36 | cut from the proxies |
| a client stays with a silent proxy | 10 | hung proxy |
| followers help any candidate against a live master | 156 | false hang-ups |
| followers judge the master without regard to the others | 43 | all links slow |
| followers ignore repeated heartbeats | 256 | long steps |

`make test` has only 27 liveness seeds, so it is the directed tests that guard these rules from one commit to the next.

## The present behaviour

At b3969af, 3,000 liveness seeds had no violation. These are the longest waits for an answer in them, taken with a temporary counter:

| sickness | s | sickness | s |
|---|---|---|---|
| proxy cut off | 4.4 | cut from everything | 1.9 |
| cut from the replicas | 4.0 | stuck loop | 1.7 |
| all links slow | 3.1 | dead process; hung proxy | 1.6 |
| cut from the proxies; narrow link | 2.5 | frozen or starved process | 1.4 |
| all disks slow; stuck store | 2.1 | long steps; cut from one replica | 0.2 |
| late packets | 2.0 | slow or stuck log; false hang-ups | under 0.1 |

**The first two have little slack.** In the traces that were read, a proxy hears the replicas but cannot send to them, so it does not count itself cut off. Its client leaves
only when a KeepAlive, sent up to 2 s later, has gone unanswered for up to 3 s. Together those can just reach 5 s. A real TCP connection should soon fall silent
in both directions, for want of acknowledgements, which the simulator's connections do not.

Of 4,000 storms, four failed the check of restarts. In each the operator had left a replica dialling another cell's addresses, which that check passes over since f06ad77 ([witness](../witness.md)).

After that commit, seeds 40001 to 44000 had one violation, of recovery, which [has since been mended](../bugs.md), as has the first of the two long waits above. In seed 42665 a cell of one had its only member replaced while the proxies were cut off.
A running proxy dialled only the members that it last heard of, and never again the addresses that it was given, so none found the master.

440 seeds took 41.6 and 43.4 s of CPU before this work, and 38.7 and 44.0 s after it, run alternately.

## What it found

Two defects, which are in [bugs](../bugs.md): a needless handover among disks that are all slow, and a client that stayed up to 4 s too long with a proxy that had no master.

Four faults of the new check itself were mended before it was committed, or just after:

- The narrow link at first dropped messages between replicas. It let the repeated heartbeats through and lost the originals, which one TCP connection cannot do, and 4 of 300 seeds failed. Now a dropped packet is sent again.
- A master with a stuck store was allowed to resign only in the first 5 s, though the first read that needs the store may come later.
- Idle clients were also slow in the calm, and one cancelled every last write that it had time for.
- Clients rewrote every file so often that a master which waits for its store for ever survived 600 seeds. Now one file is written only once.
