# Driving etcd and ZooKeeper fairly

A comparison is worth nothing if the peer loses because of how we hold it. The rule here: servers run as shipped, apart
from limits that the workload would hit; clients do what a careful user would; and where there is a choice, the peer gets
the cheaper one. The code is in `lab/internal/peer`.

Unless they say otherwise, numbers below are single runs on 6 cores of a busy 32-core VM. They guided the harness and are not results,
which are [at the end](#the-comparison-twice).

## Both

| choice | why |
|---|---|
| Five nodes, real syncs, one connection for each session, to a random node | As for Bastion. |
| Sessions of 12 s, renewed every 4 s | Bastion's lease, so that a dead holder's lock passes on as soon. A third is both libraries' interval. Untuned ZooKeeper gets 30 s: see below. |
| A cache in each session, fed by watches | Nobody would send 400,000 reads a second to the servers. Writes do not wait for it, which favours the peers. |
| A change with no answer is sent again | Or it would count as infinitely slow. Each attempt is a change of its own in the history, so the checker needs no allowance for one applied twice. |
| After a refusal, a random pause of up to 50 ms, doubling to 400 ms, and up to 3 s more if no call waits. A silent node is passed over for 4 s. | In place of gRPC's 1 s backoff and the 1 s sleep of ZooKeeper's Go client, which would be charged to the servers. |
| Timeouts grow while answers are slow or missing, up to 4 s | Or retries would finish off a server that is only busy. |
| The read before a swap is from the node's own memory | The swap finds out if it was behind. Bastion's goes to the master. |
| No proxies | etcd's gRPC proxy and ZooKeeper's observers would let them hold more. We lower the scale for all instead. Bastion's CPU and memory include its proxies. |

## etcd 3.7.4

The lab runs itself as each member, through `etcdmain.Main`, which is all that etcd's own `main` does.

| setting | why |
|---|---|
| `--quota-backend-bytes` 8 GiB | The advised maximum. The default 2 GiB would not hold the data. |
| `--auto-compaction-retention 5m` | Kubernetes' interval. A short run never pays for a compaction. |
| `--listen-client-http-urls` | As advised, so that gRPC has its port to itself. |
| `--log-level error` | No warning to write for each slow request. |
| tuned: `--election-timeout 200 --heartbeat-interval 20` | Ours, with etcd's ratio. The defaults are 1000 and 100. |

- `clientv3.Client` connects to every member, which would be five descriptors a session. So the lab uses its KV on one
  connection, and etcd's gRPC API for the streams of renewals and of watches.
- A proposal forwarded to a leader that has failed is lost, and etcd says so after 5 s and two election timeouts. The
  client gives an attempt 500 ms (tuned: 200). Halfway through, it asks its member for a serializable read, and moves if
  that goes unanswered for an election timeout. With attempts of 1 s, a longest gap of 1,279 ms gave a worst second of
  2,168 ms, as the first retry could be lost too.
- The cache watches and then reads, both on its own member, and takes new values from events. After a move it starts again,
  rather than resuming every watch from an old revision, which has the member search its history.
- Locks are the queue of package `concurrency`, with a shared mode added. A try is one transaction. Guarded writes compare
  the key's `CreateRevision`, and a check is a linearizable read of it.
- A lease is given up only when etcd says that it is gone, and calls that do not need it still work then.
- A wiped member is removed and added again, as the manual says.

**etcd sometimes revokes live leases after its leader was paused.** With 500 sessions and three pauses of 10 s, it lost 213
sessions with its defaults and 381 tuned, each time, it seems, from one of the three. We first suspected our renewals. But the old leader's
log has 16 or 17 revocations timing out some 7 s (tuned: 5.6 s) after it woke, which is etcd's request timeout, and 16 is how many it makes at
once. From the source: on waking it finds the leases overdue; `ensureLeadership` passes if a tick has just run; and
the rest of the batch goes to the new leader. This is etcd#15247, whose fix was relaxed in 3.5.16. The lab reports it as
lost sessions, and as violations where a lock or an ephemeral file went early. It need not take seconds: in the main job at
scale 0.03, with the defaults, ephemeral files began to go in the second in which the old leader woke.

## ZooKeeper 3.8.0, from Debian

| setting | why |
|---|---|
| `tickTime=2000`, `syncLimit=5` | As shipped. So a silent leader is given up after 10 s. |
| Sessions of 30 s, unless tuned | With 12 s it lost 134 of 2,700 in the main job, where faults last 10 s. Nobody would choose a session so close to the time it takes to notice a failure. It also pings less often; a dead holder's lock passes on later. |
| `initLimit` of 60 s | The shipped 20 s may not be enough to copy 2 GB. |
| `maxClientCnxns=0`, `clientPortListenBacklog=4096` | The defaults are 60 an address and 50, and every election reconnects every client. |
| `-Xms1g -Xmx8g`, G1 with a goal of 50 ms | Room for the data several times over. Its resident memory therefore shows the heap's size, not its need. |
| Logs at `error`, but for elections; no admin server | No trace to write for each dropped connection. |
| tuned: `tickTime=40` | Five ticks make our election timeout of 200 ms. `maxSessionTimeout` is set, so that sessions can last 12 s. |
| tuned: `fastleader.minNotificationInterval=40`, `max…=200` | Missed votes are otherwise sent again after 200 ms, doubling up to a minute. |

- The client is go-zookeeper/zk. A node has 1 s (tuned: 200 ms) to greet it; the library would wait 80 s on a paused
  one. It leaves a silent node after two thirds of the lease, as the library does; tuned, when a call has waited 200 ms.
- On reconnecting, watches are set again before any other call, as in the Java client, or the library [can lose them](test-review.md#why-zookeepers-watcher-was-never-told).
  For that each session keeps one more watch, on a name that never exists.
- A watch only invalidates, and the next read or watcher fetches. Locks are the manual's recipe for shared locks, with
  Curator's way of finding a create whose answer was lost. Guarded writes are a `multi` with a check of the lock's node.
- A check is `sync` and `exists`. That can be behind; a `multi` could not, but would cost a write.
- The library hides the zxid of a create or a delete, which the checker needs. So each carries a write of no bytes to its
  parent, in the same `multi`. That is our one addition to its work. Replacing a file is a plain `setData`.

## What cannot be tuned to match

- etcd's followers wait between one and two election timeouts; ours, between one and one and a half. It does not tell
  a client that a proposal was lost.
- ZooKeeper's election ends with a fixed wait of 200 ms, and all its nodes drop all their clients. In one tuned run its logs show about 350 ms to
  notice a leader cut off, 700 ms to elect, and 130 ms to synchronize.
- An idle client of a silent node finds out at its next call or renewal. Bastion's clients are on proxies, which a
  fault on the master does not touch; `kill_proxy` and `pause_proxy` are the like case for us.

## What we had wrong

- Our first client made tuned ZooKeeper look worse than it is: it met the silent node again in each round, with a longer
  timeout. With that mended and the notification intervals set, the worst second of a pause went from 2,059 to 1,384 ms,
  and of an isolation from 2,001 to 1,098 ms (300 sessions, 200 writes a second).
- Timeouts that are right for a failure are wrong for an overload. Starved of CPU for a while, tuned etcd's clients left
  members that were only slow, lost their caches, timed out refilling them, and never recovered. Now a node that has sent anything is not
  left, each further silent node doubles the timeouts, and what a member answers by itself is never sent twice. A peer's figures should still
  be distrusted when `driver_lag_p99_ms` is high: its clients cost the driver more than ours do.
- On loopback both peers dial from 127.0.0.1, so dropping packets by a node's address would leave the connections that it
  had made. Each node runs in a group of its own, and the firewall drops that group's packets too.
- The loss of one node does not bound the scale. It comes back empty, so after three losses a node that was never struck
  holds 39% of the clients, not 25%.

## At size

Single runs of the main job. *Large* is scale 0.3 on a 32-core EPYC virtual machine; *small* is 0.15 on 16 busy cores.

**etcd's crash was the lab's limit of 20,000 descriptors.** Large, the new leader panicked seconds after the kill, with
`failed to release wal` or `failed to save snapshot`; a tuned member's log gave the reason, `too many open files`. By the
source, a follower forwards each renewal in flight on its own connection, and we retried them every 200 to 500 ms. Now a renewal
waits 1 s and a driver has 256 in flight. No member has crashed since; the most descriptors seen were 11,155 with the defaults and 17,858 tuned.
Renewals and cache fills also no longer leave a member in haste, since a move costs the cache.

**The drivers' lag was ours.** Misses took all 2,000 readers during a stall, and hits queued behind them. Peers now get more
readers after the warm-up, and a driver for each 4,000 sessions; idle clients knock less during an election. ZooKeeper's lag was
12,575 ms (large) before; small, it has since been 2.7 and 106 ms. Tuned and large, it went from 3,045 to 81 ms.

**ZooKeeper's long stall is its own.** With `syncLimit=5` it waits out a silent leader for 10 s: small, no change completed for
10.0 and 10.6 s, and the worst seconds were 13.8 and 20.2 s. So `steady_p99_ms` is in seconds (6.8 and 13.2) while `calm_p99_ms` is 11.5 and 8.6 ms.
Tuned, the worst second was 2.3 s small and 8.9 s large. Every new leader writes a snapshot before it serves (about 0.4 s small,
1.1 to 1.4 s large), but that does not explain all of the 8.9 s, and the rest may be our clients' reconnections.

| then, on the EPYC machine | Bastion | etcd | ZooKeeper |
|---|---|---|---|
| `peak`: `writes_per_s` | 73,605 | 28,270 | 47,674 |
| the search took, s | 114 | 154 | 148 |

Past its peak etcd does not drain under our retries, so a trial is now stopped after 30 s.

Wrong guesses, and what is still open:

- We first blamed the crash on snapshots, and raised `--snapshot-catchup-entries` to 100,000. It did not help. Both runs with it and the
  default timeouts that kept up until then stalled for over 10 s, from 5 s after the isolated leader came back; the one run without it (small; worst
  second 1,575 ms) did not. It is taken out again, but we have not shown that it was the cause.
- With each group in drivers of its own, as Bastion's are, four large runs of four never cleared the writers' backlog from the cold
  start. We do not know why. Peers' groups are spread over all drivers, as they were before.
- Tuned etcd had a worst second of 819 ms small, but on the EPYC machine did not hold even scale 0.2 (`calm_p99_ms` 6,073, with the
  setting above). **Do not quote the tuned peers above scale 0.15.**
- In overloaded large runs ZooKeeper's longest pause for garbage was 427 ms with G1 and 19 ms with Shenandoah. Neither run was
  healthy, so G1 stays.

## The comparison, twice

One run each on the 32-core EPYC machine, the main job at scale 0.15: at `8c91e66`, and then at `d048c27`.
Between them Bastion changed, and so did the drivers, for all systems: [the dispatcher now does cache hits itself](triple.md).

| | Bastion | etcd | ZooKeeper | etcd, tuned | ZooKeeper, tuned |
|---|---|---|---|---|---|
| `worst_second_p99_ms` | 224; 224 | 1,636; 1,552 | 13,816; 13,787 | 481; 441 | 3,069; 3,121 |
| `steady_p99_ms` | 8.0; 7.1 | 116; 105 | 7,082; 7,031 | 30.6; 87.9 | 124; 13.0 |
| `calm_p99_ms` | 8.1; 7.0 | 13.2; 14.8 | 12.2; 8.8 | 13.1; 13.2 | 4.8; 6.7 |
| `server_cpu_s` | 167; 150 | 632; 617 | 328; 319 | 629; 615 | 415; 415 |
| `server_rss_mib` | 5,621; 7,768 | 5,266; 5,889 | 17,957; 18,579 | 5,750; 5,173 | 19,088; 21,195 |
| `sessions_lost` | 0; 0 | 1,152; 483 | 0; 0 | 0; 484 | 0; 0 |
| `fanout`: `last_watcher_ms` | 230; 187 | 227; 230 | 434; 449 | | |
| `fanout`: `driver_lag_p99_ms` | 53; 883 | 11; 3.6 | 7.3; 4.8 | | |
| `fanout`: `sessions_lost` | 0; 0 | 788; 4,436 | 0; 0 | | |
| `peak`: `writes_per_s` | 83,707; 134,754 | 28,270; 28,270 | 41,835; 41,835 | | |

- The new drivers did not cost the peers: untuned, their worst seconds and CPU repeat to about 5%, and their searches end on the same steps.
- The first time, Bastion missed three targets: CPU (0.51 of ZooKeeper's), the last watcher (level with etcd's) and the peak (2.0 times).
  The second time it met them, with 0.47, 0.81 and 3.2, and took more memory. Against the 47,674 that ZooKeeper reached once, above, the peak would be 2.8 times.
- Tuned etcd's losing no session the first time was luck. The tuned peers' `steady_p99_ms` does not repeat, so one run's is not worth quoting alone.
- Bastion's driver's lag in `fanout` is mostly the frozen cacher, whose file nobody can cache while its write is held. Run alternately, three times
  each, it was 927 to 949 ms with the `freeze_clients` event and 39 to 47 without. Why it grew from 53 we have not shown; a driver now has 256 misses
  in flight where it had 2,000. The runs with the event had a `last_watcher_ms` of 285, 185 and 204; in the first, the cores waited 37 s for the host, against 2.
- etcd's lost sessions in `fanout` are not explained. All its watchers
  counted at every publish, and closing its sessions took over 40 s, so they may be lost in our wind-up.

## A third time, at `c15d743`

[A run's page](runs/comparison/comparison.md) has this one. Our ZooKeeper client had been [losing watches](test-review.md) as it reconnected, and is mended. ZooKeeper's stale reads
were 5,705, against 38,076 and 10,132 before, so some of those were probably our client's. It was also quicker than before without faults (a p99 of 4.8 ms, against 8.8 and our 7.4), and cheaper
(275 s of CPU, against 319). So our CPU is again 0.51 of its own, a miss. The peak was 3.08 times, and the last watcher 0.83 of etcd's.
