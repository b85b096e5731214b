# When a silent session may be expired

Three things were wrong. A master that its peers could hear, but the proxies could not, expired every session after 12 s. A handover started
every lease and lock-delay again, so one every 10 s kept a dead holder's lock for as long as they went on. And all sessions had one lease.
The rules are in `8b1fb5c`, and were modelled first, in `ebe9414`. Only the design that shipped was built: the others below were set aside by argument.

## Telling a silent client from a silent proxy

The proxy answers each of the master's heartbeats with its id. A *contact* is one unbroken stretch of such answers, and each renewal points its session at the
present one. A proxy that comes back begins another, so the whole rule is one comparison: did the session's contact last until its lease ended? If not, it has a grace period,
counted from that end. A proxy that flaps therefore adds one period and no more, and a change of link adds none.

- *Judge by the link's being open.* A link that is cut one way stays open for minutes, and one that is replaced closes though nothing is wrong.
- *Count whatever the proxy sends.* A proxy that hears nothing goes on sending KeepAlives while its clients leave it. This is kept only for proxies of an earlier release.
- *End the grace period once the proxy has been back for a whole lease.* That frees a dead holder's lock sooner. But a client leaves a proxy that is cut off, and may be waiting at
  another that is still cut off when the first returns. We chose the living client.
- *Ask only whether the proxy has been silent for 1.5 s.* That misses a cut in the last 1.5 s of a lease, which is half of a short one. Waiting for an answer after the lease's end costs at most a heartbeat.

The time allowed after a stall had no bound, so a master that always answered 300 ms late would never have expired anyone. It now ends with the grace period, when the client has given up anyway.

## The note of a handover

It has the proxies that carry leases, the 1,024 lock-delays that end soonest, and up to 1,024 sessions that are overdue or cut off. Safety rests on the proxies and on one time that covers
whoever found no room. The list only makes expiry sooner. A bitmap of all sessions would be 125 KB at a million, and would still lack their times.

`go test ./internal/core/master -bench Bequest`, with a million sessions, on a 32-core machine that was shared with other work:

| | time | note |
|---|---|---|
| all renewed | 7.7 ms | 37 bytes |
| all cut off | 52 ms | 13 KB |

The old note added 2% for drift at each handover. Applied to every remainder, that would make a lock-delay of 60 s grow under handovers a second apart. One allowance is enough for any number of clocks.

The simulator found what the model lacked. With handovers every 500 ms a dead client's expiry was decided on time and never committed: it waited for the client's own cache, whose lease each new master assumed afresh (F1).
No cache lease outlasts its session lease, so that now bounds it.

A successor used to refuse a note after a gap of 1 s between entries, which a sick master and a slow election can exceed. It now allows 3 s. So that a longer gap cannot pass off an old note,
entries that are replayed at a start do not count, and no one gap counts for more than 500 ms of the 1.5 s that are needed.

**A wrong guess.** The model's first version was safe, and two of its weakenings were too. An `else` had made the branch that lists a session unreachable.

## A lease of the session's own

It is one field of the session, from cell version 2. Such sessions are renewed in the long form that already carried invalidations, so the proxy protocol did not change for them.
The cache lease is cut only to the session lease, not to a third of it, so that a slow second does not void the cache. The client renews six times in a lease instead.

## Runs

All on that shared machine, once each.

| | |
|---|---|
| `bastion-lab run lab/workloads/short-leases.yaml` | 35 leaders with 3 s leases were replaced in 2.7 s at the median and 3.1 s at most. Six faults of the master then caused five changes of master, and lost no session and no leader. |
| `bastion-lab run lab/workloads/proxies-cut-off.yaml --scale 0.3` | None lost. Its clients can go to the replicas, so `TestHolderBehindAProxyThatIsCutOffKeepsItsLock` has one that cannot. |
| 400 seeds of the simulator for each of 25 new mutants | It caught 12, among them some of each rule. Directed tests catch all. It has no old proxies, and too few sessions to fill a note. |
