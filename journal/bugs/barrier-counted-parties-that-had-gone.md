# A barrier counted parties that had gone

## How it showed

Independent tests of the recipes and of the Python client found four cases:

- A party gave up with a plain `ErrUnavailable` while it had no connection. Its ticket was sent later, and another party passed alone.
- A party gave up while it was cut off, so its ticket stayed. Another came 3 s later, and passed alone.
- A party was killed and restarted. Its old ticket filled one round and its new one the next, so the others ran a phase ahead.
- Under a quota of writes, 35 to 50 of a round of 100 failed with `ErrLimit`, and the rest passed by counting them.

## Cause

An ephemeral file shows that a session is alive, not that a call is waiting. And `newHold` went on with its change after it had reported "no effect", as it did for queues and semaphores.

## Fix

Once a round is full, each party confirms it, naming the newest of their tickets. The gate opens when all have. All were then waiting when that ticket was made, however late their messages are.
A call that fails after it may have confirmed says `ErrUnknownOutcome`. If its round passes, the party's next call passes in its place. `coord/barrier.go` has the protocol, and `_barrier.py` follows it.

A hold that is given up with its change made or on its way says `ErrUnknownOutcome` too. So does Python's `campaign`, which raised a plain `Unavailable` with its address published.
The barrier's writes are tried again at a quota, as `Lead`'s are.

At first a caller confirmed only its own ticket. An independent test then kept a round shut, by restarting a killed party behind a later one. Now such a caller confirms its party's earlier ticket.

These were considered, and not built:

| design | why not |
|---|---|
| Cancel a ticket that has not been sent | It mends only the first case. |
| Confirm by rewriting the ticket | Each party would fetch every ticket, and a restarted party cannot mark another session's file as used. |
| Ephemeral confirmations, and a mark for one that has been used | The mark goes with its session, so a third run would pass on the first run's ticket again. |
| Guard the gate's write by the directory's version | Steady arrivals could starve it. A withdrawal rewrites the gate instead. |

One doubt remains, and the error says so: if the cell is silent for 5 s past the caller's deadline just as it records its pass, a next call may count in the next round.

## Test

`coord/barrier_test.go`, and the tests of barriers, holds and campaigns in `test_coord.py`.

## Cost

Each party makes two more writes in a round, and has one more file. A killed party holds up its round until its session ends, even if enough others wait behind it.
