# tooz: a leave succeeded while the member stayed listed, and calls outlasted their timeout

## How it showed

Found by independent testing of the real programs. After an outage longer than the grace period, `leave_group` succeeded and others listed the member for 48 s more. During the outage, calls with a timeout of 3 s took 5 s.

## Cause

The member's file belonged to the lost session, which the new master kept for a grace period, and the refusal to delete it was taken for success. Each step of a call was given the whole timeout.

## Fix

`leave_group` waits for that file to go, and otherwise raises `OperationTimedOut`. The leave goes on, and may be repeated. All the steps of a call share one deadline.

## Test

`test_a_leave_is_not_acknowledged_while_a_lost_session_keeps_the_member_listed` and `test_the_steps_of_a_call_share_its_timeout`.

## Cost

A leave can time out for as long as the cell keeps the lost session.
