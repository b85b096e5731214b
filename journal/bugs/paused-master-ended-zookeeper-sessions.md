# A paused master ended live ZooKeeper sessions

## How it showed

Found by an independent test with kazoo. After a pause of 28 s, in which no other replica could take over, the master ended four of ten sessions whose timeout was 30 s.

## Cause

The wait after a stall never went past a session's grace period, since by then its client has given up. A ZooKeeper session has none, and its client does not give up.

## Fix

Such a session's lease stands still while the master does (`lease/pause.go`), and a handover passes on what is left. It is also kept for as long as a KeepAlive may have been queued.
We did not give it a whole new lease after each stall, as a failover does: stalls that kept coming would then keep a dead client's nodes for ever.

## Test

`TestLeaseWithNoGraceStandsStillWhileTheMasterDoes`, `TestHandoverAfterAPausePassesOnWhatIsLeftOfALease`, `TestPausesDoNotKeepADeadSessionForEver` and `TestSessionWithNoGraceIsKeptWhileItsKeepAliveMayBeQueued`.
The rule only puts off an expiry, and is in no model.

## Cost

A dead ZooKeeper client's session ends later by the length of the pause, or up to 12 s after the pause if that is later.
