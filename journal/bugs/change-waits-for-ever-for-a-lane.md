# A change could wait for ever for a lane

## How it showed

Found by the simulator.

In the simulator, with a pool for sessions of 8 to 40 KB, 46 seeds of 1,715 never recovered. They were not examined, and seeds with a small pool were not kept.

## Cause

A session's lanes are never given back, so they can fill its principal's share for good. A change in a new lane was then told to ask
again, because even its refusal would have needed the lane. A client cannot move a change to another lane, so it asked for ever. So did a
deletion or a release, and the lock was then never let go.

## Fix

From cell version 3 the master logs such a change with `no_new_lane`. A release is applied, and anything else is refused with `limit`.
In place of the lane the session keeps two numbers, a `laneBar`, which refuse every later copy of that change and of any before it in that lane.

At earlier versions the change still waits, since nothing there can remember the refusal.

## Test

`TestEveryChangeEndsThoughThereIsNoMemoryForItsLane` and `TestWhatWasRefusedWithoutALaneNeverTakesEffect` in `core/master`.
The simulator has seeds with a small pool again, in `TestSeedsWithASmallPoolForSessions`. Two of them showed
[another bug](one-principal-overfills-the-pool-for-sessions.md). It still has none that begins at version 1.

## Cost

Cell version 3 has a new field in commands, and two in a session's record. The bar can also refuse an earlier change of the
same session that is still on its way in another of the lanes that it lacked.
