# The first runs at full size with the bounds and the new failover

All are on 32-core AMD EPYC virtual machines, with servers and clients together. **None had a violation, a lost session or leader, a needless election or a failed operation.**

## The main job

`bin/bastion-lab run lab/workloads/tallowmere.yaml`, alternately, on a machine that ran nothing else. Each commit used its own lab.

| | `ea71ce9` | `fde53cd` | target |
|---|---|---|---|
| worst second's p99, ms | 403, 278, 283 | **209, 252, 167** | 100 |
| the second of the kill | | **91, 81, 78** | 50 |
| of the pause | | 84, 91, 91 | |
| of the cut | | 79, 113, 77 | |
| longest gap, ms | 244, 244, 250 | 107, 83, 76 | |
| steady p99, ms | 25.8, 25.4, 40.6 | 33.0, 25.2, 20.7 | no slower |
| read p99, ms | 8.0, 8.0, 7.6 | 7.6, 7.6, 5.6 | |
| servers' CPU, s | 534, 532, 527 | 555, 569, 546 | |
| servers' memory, MiB | 12,258, 12,431, 12,239 | 12,866, 12,817, 12,609 | |

Latency is no worse, but the servers take 4% more CPU and 4% more memory. We have not found how that divides between the bounds, the pings and heartbeats, and the identities of replicas.

**The worst second is no longer a failover's.** In each run it came some seconds after a fault. One more run, at `6810d27` on another machine with `GODEBUG=gctrace=1`, had a steady p99 of 12.3 ms, and these seconds over 25 ms:

| second | 15, the kill | 33 | 35, the pause | 55, the cut | 61 | 64 |
|---|---|---|---|---|---|---|
| p99, ms | 81 | 115 | 143 | 78 | 102 | 35 |

One driver collected its garbage once in that run, for 131 ms, which [is known](../stalls.md) to cost such a second. We have not traced the others. The killed replica took 5.2 s to start again, under load.

## A sick master

One run of `bin/bastion-lab run lab/workloads/sick-master.yaml` at `74c8036`, while a little other work shared the machine. The worst second was 497 ms against a target of 500, and the steady p99 17.9 ms against 20.

| fault | the mastership moved | worst second's p99, ms |
|---|---|---|
| cut from the proxies | no | 197 |
| 200 ms late | by election | 70 |
| 40 ms late | by handover | 274 |
| 12 MiB a second | by handover | 497 |
| starved | by handover | 156 |
| syncs 100 ms slower | by handover | 59 |
