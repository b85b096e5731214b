# Telling a slow master from a busy one

Code: `internal/core/consensus/ping.go` and `fitness.go`.

## The problem

A master whose packets were 40 ms late, whose link was narrow, or whose process was starved stayed in office, and every client was slow for as long as
that lasted. etcd and ZooKeeper do the same. To replace it is easy. What is hard is not to replace one that is slow because of the load, or because the whole cell is, since its successor
would be no better and the mastership would go round and round.

## Options

Only the last was built. We ruled the others out by argument.

| what to measure | why not |
|---|---|
| The master's commit latency, against a threshold | It is high in a cell that is slow all over, and under a burst of writes. Nothing says what another master would give. |
| The service that proxies get | The same, and it counts waits for clients' caches. A proxy that cannot reach the master has [another way](../internal/server/proxy/README.md#reaching-the-master). |
| The master's own pings to its followers | A process that is stopped for 30 ms of every 40 sends pings only while it runs, and finds them quick. |
| Pings that go through the master's loop | A busy loop looks sick. Any master's would be as busy. |
| Pings on the connection that carries entries | Under loss everywhere that connection suffers far more than the followers' idle ones, so the comparison is unfair. |
| **Each follower pings every replica, on the connection for heartbeats, and the answer comes from outside the loop** | |

Every pair of replicas is then measured in the same way. A follower complains if the master's round trip is more than three times that to a majority *without* the master, plus 3 ms.
The excess is added up from ping to ping, with at most 25 ms for each, until it reaches 200 ms. So a single stall does not count, a large delay counts within eight pings, and
a small one counts in the end. The master resigns when a majority of the voters complain, to one of those that do.

The load can still make a master slow, by filling its link or its cores. So a follower that has complained of one master does not complain of the next for a minute, unless
that one has first been well for 2 s, or the last is [still slow as a follower](bugs/second-narrow-master-stayed.md).

That was not enough. An independent review flooded a cell on a crowded machine, and its master resigned, which lets a client move the mastership. So a master that has
lately used half of the CPU that its threads could now ignores complaints: a process that is kept from running cannot do that. And the margins grow with the election timeout.

Pings go every 100 ms, and with every heartbeat while the master seems slow.

## Numbers

One run of `bastion-lab run lab/workloads/sick-master.yaml --scale 0.1` at `d2fcf11`, on an 8-core AMD EPYC virtual machine. [The runs before](runs/failover-before.md) were on another machine.

| fault | the mastership moved | after about | worst second's p99 | in the 5 s after the fault ended |
|---|---|---|---|---|
| packets 200 ms late | by election | 50 ms | 77 ms | 22 ms |
| packets 40 ms late | by handover | 0.45 s | 242 ms | 16 ms |
| a narrow link | by handover | 0.55 s | 443 ms | 17 ms |
| stopped for 30 ms of every 40 | by handover | 0.95 s | 75 ms | 14 ms |
| syncs 100 ms slower | by handover | 0.7 s | 36 ms | 17 ms |

With four spinning processes for each core, and with 2% loss and a replica down, no master resigned.

## What it does not do

- A delay that begins suddenly and is longer than the election timeout looks like silence. The followers elect before the master's next packet arrives, and that starts a grace period.
- A master that loses 5% of its packets answers most pings in time, so by our reading it stays. The kernel's counts of retransmissions would show it.
