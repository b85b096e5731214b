# Two replicas behind one bad link passed the mastership back and forth

## How it showed

Found by an independent review.

The master and one follower shared a link that dropped large packets. Writes waited for up to 57 s. The limits on
[a sick master's successor](../several-faults.md) had since brought that down to 3.3 s, with three changes of master.

## Cause

The other replica behind the link had the longest log and no complaint, so it was the successor, and it won any election that it began.

## Fix

The successor is one whose probes reach a majority. A follower whose probes do not waits two election timeouts after a resignation, so it still wins if nobody else can.
There is now one change of master, and the longest wait is 1.3 s.

## Test

`TestMastershipLeavesTwoReplicasBehindOneBadLink`.

## Cost

If every follower's probes fail and the chosen successor cannot win, the election begins 0.4 s later.
