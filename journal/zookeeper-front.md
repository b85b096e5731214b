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
