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
