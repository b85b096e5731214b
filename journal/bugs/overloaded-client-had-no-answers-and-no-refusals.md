# An overloaded client had no answers and no refusals

## How it showed

Independent tests found three forms. A Go client that was offered 1.4 times what its lanes carry ended every write with `ErrUnknownOutcome`. Under a flood, `RetryAfter` was often zero.
An agent that was offered 70 PUTs a second, on a link that carries 50, answered under 5.

## Causes

- A change's timeout was taken when it left the session's queue. Under a standing queue nearly nothing was left, and it was sent all the same. Half of that was also the time to retry.
- The HTTP address made its changes through `wire.Forward`, which dropped the context's deadline. Nothing could refuse them in time. We had taken this for the first cause, and fixing that did nothing for it.

## Fix

The timeout is counted from when a change is submitted, and a forwarded change has its deadline. The session times its changes (`session/trip.go`, and Python's `trip.py`).
It refuses, unsent, one that has less time than the moving queue ahead of it will take, and one that has used up over half of its time in the session's queue and has less than two trips left. No refusal says less than 10 ms.

| one run each | before | after |
|---|---|---|
| 7,000 a second on lanes that carry 5,100: answered; unknown | 0; all | 5,000; 0 |
| the agent, answered a second: with only the deadline passed on | 3 | 31 |
| and timing the first answer of each trip | | 31 |
| and timing every answer | | 48 |

The agent's writes come in bursts, behind one shared read, so the first answer of a trip says nothing of the queue.

## Tests

`TestOnlyTheExcessOfAnOverloadedSessionFails`, `TestChangesThatCanBeMadeInTimeAreNotRefused`, `TestARefusalNeverSaysToTryAgainAtOnce`, `TestAForwardedChangeHasItsContextsDeadline`, and Python's `ShedTest`.

## Cost

With four or more changes in flight, one whose deadline is within a quarter of the expected trip is refused, though it might have been made.
