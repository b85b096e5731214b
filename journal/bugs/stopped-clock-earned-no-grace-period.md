# A master's stopped clock earned its sessions no grace period

The fix below left a gap, and [has been replaced](../timekeepers.md).

## How it showed

Found by the simulator, which was then made to overlook it.

## Cause

The master measured breaks in a proxy's answers only on its own clock. It took a client that was waiting to dial again for one that had fallen silent.

## Fix

Each answer has a reading of the proxy's clock, and a gap on either clock breaks the streak (`lease/stoppedclock.go`).
If that gap is longer than all the time that the master has counted since it sent the earlier heartbeat, its clock has stopped, and every streak breaks. That covers the proxy inside the master's own process.

We considered having a proxy stay mute after any long gap, which needs no new field. But sessions that were opened just after each failover would then have had grace periods that they had not earned.

## Test

`TestStopOfTheMastersClockEarnsAGracePeriod`, `TestLateAnswerOfAnotherProxyIsNotTakenForAStoppedClock`, and the control `OwnClockOnly` in `model/session.pml`. The simulator no longer overlooks a stop.

## Cost

About 40 bytes for each heartbeat and its answer.

The master knows only from the first answer after it wakes, so at first a lease that had less than that left still ended with no grace period. An expiry now waits until two proxies have answered after the lease,
if two were answering (`TestLeaseThatEndsBeforeAStopIsShownEarnsAGracePeriod`). That only delays an expiry, within the same bound, so the model is unchanged. If the only other proxy has just died, the delay is up to 1.5 s.
To wait for every proxy would also cover a second one on the master's machine, but each death of a proxy would then delay every expiry.

A sole replica with no proxy has no other clock to go by.
