# Real power loss

Killing a process loses nothing that it has written, so no test on one machine shows that a write was *synced*. The storage
tests and the simulator use disks that forget; this checks the same on real ones.

## The run

Five replicas on five virtual machines (4 cores each, AMD EPYC, 1 to 2 ms apart), whose power can be cut so that unsynced
writes are dropped and no connection is closed. Two more machines ran, at the same time:

```
bastion-lab torture --cell ADDRS --duration 165s
bastion-lab setup lab/workloads/power.yaml --cell ADDRS --out setup.part    # then shard and merge: docs/lab.md
```

The second is 2,300 sessions writing 2,000 files a second, spread evenly so that few writes are hidden by a later one.

| power cut | times | off for |
|---|---|---|
| the master | 2 | 4 to 5 s |
| two followers | 1 | 5 s |
| the master and a follower | 1 | 5 s |
| all five | 3 | 3 s, 3 s, and 15 s (longer than a session lease) |

## Result, at `34be595`

| | checked | violations | sessions lost |
|---|---|---|---|
| torture, where every acknowledged change leaves a receipt | 368,681 | 0 | 0 |
| the workload, with every file read back | 1,982,291 | 0 | 0 |

Each time the cell came back unattended, about 1.5 s after its processes were started.

Clients were connected to the replicas themselves. When a machine vanished, its own clients waited about a second: the time
that a client gives a silent proxy. Clients of separate proxies would not have.

## Again, at `0014b3a`

After the first speed work, for 115 s (the workload for 100 s): the master once, the master and a follower once, and all five twice (3 s and 15 s).
Meanwhile the master's wall clock jumped an hour ahead and back, and that of torture's machine an hour back and ahead.
There was no violation in 244,836 and 1,376,831 answers, no lost session, and no election at the jumps.

We did not run a build that leaves out the sync, so these runs have not themselves been shown able to fail.
