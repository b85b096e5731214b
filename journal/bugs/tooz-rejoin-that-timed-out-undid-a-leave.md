# In tooz, a rejoin that had timed out undid a later leave

## How it showed

Found by independent testing of the real programs. A member lost its session while an observer of its group was frozen, so the heartbeat's rejoin timed out.
`leave_group` then said `MemberNotJoined`. When the observer thawed, the rejoin landed, and the member was listed for as long as its session lasted.

## Cause

The group's mutex was given up with the write. The write's only guard was that the file be absent, which holds again after a leave.
A join or a leave that had timed out could undo a later call in the same way.

## Fix

A change of a member's file is never given up, as with an election's file. The timeout ends only the wait, and the group's next change begins when this one has been answered, or its session is lost.

## Test

`test_a_change_of_membership_that_timed_out_does_not_undo_a_later_one`.

## Cost

Each such change takes a thread until it is answered. Meanwhile the coordinator's other changes to that group wait, and may time out.
