# A restart put off a suspension

## How it showed

Found by two independent tests. One of five died, and the others' processes were restarted in turn. When they rebooted, 70 s after the death, the cell needed a vouch.

## Cause

Each process counted the 50 s by its own pings, in memory.

## Fix

Heartbeats and their replies carry the sender's counts. A replica takes them up for the members that it has not heard since it started.
They are durations, so no clocks are compared. For a restart of all at once, each replica also saves them beside its log, in steps of 5 s. An earlier release ignores that field.

## Test

`TestRestartsInTurnDoNotPutOffASuspension`, `TestRestartOfEveryProcessAtOnceDoesNotPutOffASuspension` and `TestSilenceThatHasEndedIsNotRecalledAfterARestart`.

## Cost

About 20 bytes in each heartbeat and reply for each silent member, and at most eleven more syncs for each silence.
A replica of an earlier release tells no counts. At first we took that for a count of zero, and an independent test found that a handover in an upgrade then began the 50 s again.
A master now leaves such a replica out (`TestFollowersOfAnEarlierReleaseDoNotPutOffASuspension`).
