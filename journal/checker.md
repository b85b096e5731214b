# Checking forty million answers

**The problem.** The main job makes about 400,000 reads a second for 95 s, from several processes, and every answer
must be checked. A stale cache hit is the very fault that this design risks, so sampling would miss the point.

## What was chosen

**The cell names the order, and the checker verifies it.** A search for a linearization (Porcupine) is exponential in
the calls that overlap, and a failover leaves thousands overlapping. It was not tried here. Every change and grant
already returns a revision from one counter, so the checker replays that order and then sweeps through time with one
number: the highest revision that any finished call has shown. A lying revision fails the sweep. Because the counter
is cell-wide, an old value of one file is caught even by an acknowledged write to another.

**Equal answers share one record.** Of all the reads that returned one version, only the first to end and the last to
start can be wrong if any is. So a driver keeps those two times and a count, and loses nothing. The exception is the
absence of a file that can be deleted: it has no version, so each such answer is kept. A record for every read was
rejected on paper: at 32 bytes each it is 1.3 GB for the main job, to be copied off every client machine.

**The library's own lease is the bound on holding.** A silent session must keep its locks and files until the last
lease that its library reported runs out. The alternative was to assume "the lease less one renewal after the silence
began", which is wrong if the last renewal was missed, as in a failover. This way a library that claims too much
shows as two holders, and one that claims too little as a lost session.

**Bytes are summed on every hit.** Remembering that a string had been verified would be cheaper, but blind to a cache
that reuses its memory. In a CPU profile of one driver at 90,000 reads/s, summing took 6% of the time.

## Figures

A 32-core Xeon VM that was busy with other work (load average 24 to 50), so the lags are not the driver's best.
`bastion-lab run lab/workloads/tallowmere.yaml --scale 0.1 --keep`, then `bastion-lab merge` on what it kept:

| | |
|---|---|
| answers checked | 4,116,833 |
| histories on disk, timings included | 16.4 MB |
| loading, checking and summing up | 0.36 s |

One driver with 9,000 sessions and 90,000 cached reads/s used 1.9 cores. Its lag p99 in five runs was 0.7, 4.4, 4.9,
50 and 142 ms. The two worst were not explained, beyond compilers and tests running beside them.

## That it can fail

`lab/internal/check` has a hand-made history for each kind of violation, and beside it the nearest legal one.
`TestSabotageIsCaught` builds the real program with one line changed, through the compiler's overlay: skipping
invalidation, granting a lock twice and dropping an acknowledged write are each caught in a run of two seconds.

## What went wrong

- **The checker accused the cell falsely.** Three runs with frozen clients each reported one compare-and-swap that had
  won against the wrong generation, always on a file of size 0. Empty values are all alike, so when a read showed that
  *some* write of unknown outcome had landed, the checker picked the earliest and held the version to that one's
  condition. Now, if several such writes have the same bytes, it uses only what is true of them all. With one
  candidate, as for any value of eight bytes or more, it is as strict as before. Both cases are tests.
- **A frozen client's last words were lost.** Closing a gated connection set a deadline in the past to free its reader,
  and that also failed the held-back writes on waking. The gate's unit test found it.
- **Watchers could have been judged too soon.** Each was asked for the state as of its own turn, while all shared one
  deadline, so a late turn had no time to catch up with other shards' closing sessions. Found by reading; all are now
  asked as of the same moment.
