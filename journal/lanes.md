# At most once: lanes, not a floor

## The problem

The design remembers results "until they are acknowledged, and refuses any number below that": a floor for each session.
Working through a client that many goroutines share showed two faults, before any code was written.

1. One change held for 4 s by a dead cacher pins the floor. At 5,000 changes a second the session then either needs 20,000
   remembered results or stalls, though only changes to that one name should wait.
2. A wait for a lock would pin it for hours.

## Options

| | remembered for a session | a slow change |
|---|---|---|
| floor | everything since the oldest unanswered | blocks the rest, or grows without bound |
| floor, and a list of the unanswered | the list, sent with every request | fine, at a cost on the wire |
| **lanes** (the slots of NFSv4.1) | the last result in each lane | takes one lane |

A session that does one thing at a time has one lane. A request below its lane's last is refused, so a hung proxy can
replay what it likes (`internal/core/master/testdata/sessions`).

Lanes also settled cancellation. A release sent *in the lane of* an unanswered acquire either follows it, and undoes it, or
overtakes it, and gets it refused. With a floor that needed a tombstone.

Waiting is split off: `Acquire` answers "queued" at once and frees its lane, and `Await` is only a read.

## A wrong first idea

We meant to let clients choose their session ids, which makes a repeated `Open` harmless. But a replayed `Open` would then
bring back a closed session with empty lanes, and its replayed changes would be done again. The cell chooses the id; a
repeated `Open` leaves an orphan that expires in one lease.

## Giving lanes back

A session kept 208 bytes for every change that it had had in flight at its peak: 213 KB after one full burst, for life. A fleet's bursts could fill its principal's share, and shut out its new sessions.
[We had left that](bugs/shares-and-waits-that-stay-open.md) because the cell cannot know that a client has had a result, and the lanes' bar would tell a retry `limit`, which is a wrong answer.
But P8 allows "unknown", and the cell can make that rare without the client's help.

| option | why not |
|---|---|
| The client says when it has no change in flight | It frees nothing for clients of `1c4515cb`, or those that use the gateway. |
| Pack idle lanes, and forget nothing | By calculation 5 to 20 bytes a lane would stay for life, and every user of lanes would need a second form of them. |
| Raise the bar | Its error says that the change had no effect. |
| Trim after a fixed time | A client that comes back late in its grace period would lose results that it gets today. |
| **Trim after 30 s in which the session was renewed, and sent nothing in those lanes** | chosen |

The session keeps one number, the highest request that was trimmed. Three details came from asking what each kind of retry would then do:

- The libraries release no claim whose `Acquire` has failed. So "unknown" would leave a lock behind, and a repeated `Acquire` is told of its claim instead.
- One number cannot tell a trimmed change from an older one that is still being retried in a lane that stays. So any such retry, or a change that the master holds, puts the trim off.
- A release that is repeated may bring a lane back with an old number. So the number is checked even where a lane exists.

A session that goes on in three lanes keeps three. After a burst of 1,024 and a minute, `TestIdleSessionGivesBackTheMemoryOfItsPeak` finds just the memory from before it.

**Cost.** One command for a session in 30 s at most, and only if it frees four lanes. A look-up for each change of a session with five or more. Eight bytes in each session.

**We had accepted one more cost, and were wrong to.** A change that a proxy kept for 30 s, while later ones of its session passed and then stopped, was told "unknown". So was a retry after a failover that queued for as long.
KeepAlives pass every backlog, so the master took the session for idle. An overloaded [`region`](runs/after-the-credit.md) had five calls fail with that error, and `TestChangeThatWaitsAtItsProxyGetsItsRealResult` gives it in both ways.

| cure | |
|---|---|
| Wait longer, or not while the master is busy | A guess. One principal can queue at a proxy while the master is idle. |
| The client says what it has in flight | It does nothing for clients of `1c4515cb`. |
| **A proxy tells, with a session's KeepAlive, the lowest number that it holds or has lately refused** | chosen. The master treats that as it does a retry. The state's rule is as it was, so no change can be done twice. |

A proxy of `1c4515cb` does not tell, so behind one the old cost remains.

**On the real programs,** three replicas and the Python client of `1c4515cb` with 200 threads: the cell's session memory was 528 bytes, 7,392 after the burst, and 528 again 50 s later. A second burst had no error.
