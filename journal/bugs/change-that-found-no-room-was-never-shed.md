# A change that had once found no room at its proxy was never shed

## How it showed

Found by independent testing of the real programs. Under overload with deadlines of 5 s, 4,110 changes ended with `ErrUnknownOutcome` at their deadlines, where 342 had before [the fix for full pools](full-proxy-failed-writes-at-once.md).
Most should have had a prompt `ErrOverloaded`.

## Cause

That fix made a proxy refuse with a plain `OVERLOADED`, as the master does. The master's promises nothing, so the client could no longer be sure that the change had had no effect.

## Fix

The frame of such a refusal says `no_room`. The field is not in the error itself, since errors are saved, and so are part of a cell version.

Both clients count a call's sendings, and those that came back `shed` or `no_room`. Only while the two counts are equal is a change known to have had no effect (P8). A sending that the master refused,
or whose connection broke, leaves them unequal for good. While they are equal:

- The change can be shed, and each sending tells the proxy how much time is left.
- It fails with `ErrOverloaded` if by its next sending it would have waited for half of its time, which is the proxy's own rule.
- If it is cancelled, its outcome is not unknown.

At first we kept trying until just before the deadline. On the real programs that cured almost nothing, since a refusal took 0.4 s to come back. There was also a second cause. A large change that waited for its
principal's pace was shed only when its turn came, and used up that turn, so that for seconds none was made. It is now shed once it is late and at the head of that queue, at no cost to the others.

These are single runs on three cores, with writes of 255 KiB through a proxy of 512 MiB. No change that failed for certain was made.

| clients × writes, deadline | program | made in time | `ErrOverloaded` | unknown |
|---|---|---|---|---|
| 200 × 8, 5 s | before the fix for full pools | 769 | 8,470 | 338 |
| | with it | 1,074 | 29 | 3,875 |
| | now | 1,401 | 2,060 | 2,162 |
| 600 × 1, 1 s | before the fix for full pools | 342 | 6,379 | 1,021 |
| | with it | 90 | 30 | 4,135 |
| | now | 813 | 2,567 | 1,485 |

With deadlines of 20 s, none of 600 writers failed.

## What stays open

Many are still unknown. A refused change crosses the connection again, and when the proxy reads more slowly than its principal sends, a sending waits there unseen. With 100 × 16 writes and deadlines of 2 s most
ended so, both now and before the fix for full pools. `TestKnownIssueChangeThatWaitedInItsConnectionIsNotShed` is expected to fail. To have the proxy estimate a client's clock has not been tried.

## Test

`TestChangeIsKnownToHaveHadNoEffectOnlyIfEverySendingWasTurnedAway`, `TestChangeThatNeverFindsRoomIsShedHalfwayToItsDeadline`, `TestLargeChangesThatWaitForTheirPaceAreShedInTime`, `TestACallThatFindsNoRoomIsNotShed`,
`TestTheMastersRefusalIsNotMarkedAsNoRoom` and `test_a_change_that_only_proxies_have_refused_has_had_no_effect`.

The simulator's full proxies say `no_room` too. Its check of P8 used to forbid a certain failure of any change that had been sent. It now allows one only if its own proxies dropped every sending, by a count that it keeps apart from the client's.

## Cost

The clients' protocol has one more field, which is safe to ignore. A change that keeps finding no room gives up after half of its time, or up to a second sooner.

[Independent testing](../runs/testing-refusals-and-fragments.md) measured what giving up early costs. In a burst of 1,600 large writes at a small proxy, with deadlines of 20 s, a fifth to a third were shed, where before all were made in time.
