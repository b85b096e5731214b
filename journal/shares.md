# A share for each principal

## The problem

An independent review held one tenant to 10 writes in 30 s, against 1,380, with another that stayed within its quota. It also had a
principal with no rights grow a follower by 1.3 GiB. The master's pools were counted by the item and belonged to whoever came first,
a proxy gave turns to connections, and nothing bounded the memory of sessions for the cell as a whole.

## Memory: one rule

Every pool now follows `share.Fits`: a principal may hold three times what it leaves free, and the last eighth is for those that hold little.
It needs no list of principals and no setting. Two other rules were considered and not built. Equal fixed shares would give the main job,
which is one principal, a small part. A common part with a small reserve for each would let one hostile tenant reduce the main job to that reserve.

The memory of sessions is weighed in the state but **enforced only by the master**, before it proposes. To enforce it at apply would have
needed a new cell version, and weights that are the same at every replica. As it is, a name that a million sessions cache can be charged
once, to whichever is first in its list. The price is that what is already in flight is not counted.

A large change that would fail is logged as its error alone, through the path that already served changes over a rate (Q2).
Simply to answer it would break P8: a copy in another proxy could succeed later.

## Time: what a bystander keeps

`cd lab && go test ./security -run '^$' -bench Bystander -benchtime 3x` gives the part of its throughput that a bystander keeps beside a
flood through the same proxy. It has one write in flight unless the row says 64. **The 32-core machine was shared with other work, at a load average of
50 to 160**, so a busy thread often waited for a core. Each figure is one run. `fetches` gave 0.45 and 0.20 with little change between, so only large differences mean anything.

| flood | before, `7eb1e5a` | turns and a pace, `486735d` | small batches, `1b66df7` | one at a time, `d2cd5f7` | bursts, `a4ab53d` | large changes held, `e9437df` |
|---|---|---|---|---|---|---|
| 2,000 sessions' small writes | 0.05 | 0.07 | 0.30 | 0.27 | 0.46 | **0.49** |
| the same, bystander with 64 | 0.12 | | | | 0.79 | 0.75 |
| 200 sessions write 256 KiB | 0.008 | 0.60 | | | 0.36 | 0.78 |
| 600 do, which is over their share | 0.003 | 0.45 | | | 0.11 | 0.89 |
| 2,000 read new names of 1 KB | 0.03 | 0.06 | 0.32 | 0.42 | 0.44 | 0.59 |
| 2,000 fetch | 0.10 | 0.03 | 0.30 | 0.45 | 0.20 | **0.27** |
| one writer, for comparison | | | | 0.81 | 0.89 | 0.87 |

Two floods still leave less than half. We guess that the flood of fetches costs the bystander mostly by keeping the proxy's and the master's
threads runnable on a machine with no idle core. That has not been checked on a quiet one.

What we got wrong:

- **Turns are not enough.** With fair turns alone the bystander kept 3 to 7% beside thousands of sessions. Its call went first, and then waited behind the
  thousand that had already been sent. Batches must be small while several principals are calling.
- **An assured rate that is never held back** (16 MiB a second, in `486735d`) does nothing against small writes. A steady 9,000 a second keeps the log always
  syncing, and that alone makes another's write three times as slow. The log must be idle part of the time, so a busy principal now goes in bursts.
- **A pause three times as long as the burst** would let a hostile tenant with one write in flight cut a busy bystander to a quarter. Only equal times leave half to
  each side. The longer pause is kept for large bursts.
- **To refuse large changes at the proxy** made the library send them again, at full size. Now they wait there. At first the whole connection waited, and a test of
  the disk reserve found a deletion stuck behind a large write; now only the call does.
- The first batch limit went negative when a frame bore an earlier time than the last tick, and the proxy then looped for ever. The benchmark found it before it landed.

## What it costs

A principal that is alone is held back by none of this. Beside another it is: the flood of small writes completed 11,000 a second and not 22,000, and that of large ones 70 and not 660.
The main job has not been run beside a second principal.
At `--scale 0.1`, on the same busy machine, it had no violation, lost session or failed operation, and a worst second of 89 ms. It has not been compared at full size.
