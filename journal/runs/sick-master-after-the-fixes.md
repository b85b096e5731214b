# `sick-master`, before and after the fixes

`bin/bastion-lab run lab/workloads/sick-master.yaml`, at full size, on a 32-core AMD EPYC virtual machine that ran nothing else, though its host had other tenants.
`a02c09d` and `a04da33` ran alternately, three times each, each with its own lab. Nothing was tuned, and these are all the runs.
`a04da33` has the first hundred or so fixes in [journal/bugs](../bugs), and lacks the later ones, some of which change the probes.

**No run had a violation, a lost session or leader, a failed operation or an unprovoked election.** Each of the five faults of the master itself moved the mastership once.
Times are in ms unless marked.

| | `a02c09d` | `a04da33` |
|---|---|---|
| p99 of changes in the worst second | 527, 545, 704 | 520, 525, 727 |
| the same, while the master's link was narrow | 527, 545, 704 | 147, 235, 579 |
| the same, while the master was starved | 329, 265, 525 | 520, 525, 727 |
| steady p99 of changes | 21.0, 16.3, 38.7 | 19.8, 26.7, 32.3 |
| p99 of reads in the worst second | 61, 44, 442 | 84, **3,976**, **5,201** |
| p99 of the drivers' own lag | 3.6, 2.8, 8.9 | 3.9, **2,288**, **3,550** |
| servers' CPU, s | 1,120, 1,059, 1,172 | 1,096, 1,153, 1,180 |
| time that the virtual CPUs waited for the host, s | 69, 14, 196 | 46, 130, 133 |

In two runs of the new code the drivers fell seconds behind with their reads, as they did in [one run of the main job](main-job-after-the-fixes.md).
Those are the three runs of new code that waited longest for the host. The old code did not fall behind even in a run that waited longer.
So the new code probably leaves the drivers less time to spare. The likely cause is the system call that each cache hit now makes, which we have not isolated.
