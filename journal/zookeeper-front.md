# ZooKeeper's protocol: the port and its sessions

The problem: programs written for ZooKeeper must run unchanged. The nodes are in the replicated state. This entry is about the rest.

## Decisions

**Each connection is a client of the relay, inside the process.** The relay already batches, shares and resends, so a failover is invisible for nothing.
The other ways were reasoned about and not built. A `bastion.Client` for each connection renews by itself, and so keeps a dead client alive.
Logic inside the relay would be paid for by every user.

**One call at a time, which is a run.** Lanes finish in any order, and two reads can be answered at zxids that go backwards after a resend or a fetch from disk.
One call for each connection removes both, and a run keeps pipelining cheap. A client that alternates reads and writes gets one request for each round trip.

**Events are pulled, and merged by zxid.** A principal's watchers share one long poll. A reply must wait until that has reached its zxid,
so each call also says how far the stream has got, and the master adds the events since then to the reply. A connection with no watch waits for nothing.

**A watch is pending from when its read is sent.** Events are queued for it from then, and judged when their turn comes. So the front keeps no tail of past events.

**The lease is the timeout, 4% and 2 s.** `model/zookeeper.pml` came first. Of the 2 s, one is for a packet's journey, and one lets a busy client be renewed only once a second.
The first ping of an outage is answered from the old lease, so a failover has between one and two thirds of the timeout.

**A goroutine reads each connection.** The proxy's poller cannot stop reading one socket. ZooKeeper has no "try again", and its clients may pipeline without bound, so the port must.

## What went wrong

- `ReconfigDisabled` and `QuotaExceeded` are the exact codes, but kazoo 2.8 knows neither: its thread dies and the call never returns. They became `Unimplemented` and `SystemError`.
- The first tick looked at every connection twenty times a second. It now looks at a tenth of them, and those that wait for time are listed.
- At 8,000 writes a second the master spent 0.48 s of its loop's 2.01 s making the same page of events for each reply. Replies now bring none while pages have over 16, and it is 0.11 s of 2.20.
  A watcher's reply then waits for the poll. What the attached pages gain at low rates was not measured.
- A client that hung up right after a close could leave its nodes until its timeout, because the relay drops a departed client's calls.
- The simulator's first check of Z1 looked only at real expiries, and three mutants of the lease survived 100 seeds. It now holds each packet to the lease that was granted.
  That failed 14 seeds of 1,500, and none once the time for which a server's clock stood still counted as part of the packet's journey. No server can guard against that, so the manual says it.

## What ran

| suite | on Bastion |
|---|---|
| kazoo 2.8.0 | 470 pass. The 6 that fail are of reconfiguration, SASL and read-only mode, and fail on a standalone ZooKeeper too. |
| go-zookeeper 1.0.4, with a real proxy for each server | 43 pass. One that fails needs a lost quorum, and one has names of 2,000 bytes. |
| tooz 3.1.0, `test_coordination.py` | 68 pass, 8 skip |
| Curator 5.4.0 (five recipes), zkCli, the C shell, Node's client, ClickHouse 18.16 with two replicas | work |
| Patroni 3.0.2, `ttl` 20 | It kept its primary when Bastion's master was killed, and failed over in 23 s when that primary was. |

## Figures

`tallowmere` at scale 0.02, one run each, with servers and drivers on three cores of a busy machine:

| | `bastion-zookeeper` | `zookeeper-tuned` |
|---|---|---|
| worst second's p99 | 64 ms | 2,328 ms |
| write p50 | 3.98 ms | 4.50 ms |
| servers' CPU | 98.7 s | 92.9 s |
| sessions lost, violations | 0 | 0 |

Two more runs of ZooKeeper were starved by other work, and are void. In a profile of a shorter run, most of Bastion's CPU was the cell's own messages and syncs.
Peak writes could not be compared there: three cores are full at 8,000 a second with Bastion's own client too. Searches that were cut short had passed 1,000 for Bastion and 2,828 for ZooKeeper.
Scale 0.15, full size and the peak were [measured later](zookeeper-marks.md).
