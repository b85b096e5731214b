# The tooz driver joined the wrong groups again after losing a session

## How it showed

An independent review reproduced each of these against a real cell. The last four were forced by holding a call of the client, or by dropping its answer.

1. A group that was joined as `b"g"` and left as `"g"` was joined again after the loss of the session. Likewise a leader did not stand down.
2. A join timed out but took effect, and a second try said `MemberAlreadyExist`. After the loss of the session that group was never joined again.
3. A group that was left while a heartbeat was joining it again kept the member for good.
4. A `stop` while another thread was replacing the session left the new session open, and that thread then took a lock.
5. While one thread was replacing the session in an outage, others waited for it with no timeout.

## Cause

The driver's own record of its groups and terms used the name as given, and omitted joins of unknown outcome. Nothing ordered a heartbeat with a leave, or a replacement with a stop.

## Fix

Names are recorded as bytes, and a join of unknown outcome is recorded. A leave waits for a heartbeat's write. A replacement that finds the coordinator stopped closes its session.
A wait for either mutex ends at the driver's timeout.

A heartbeat's write that had itself timed out could still take effect after a leave. That was [mended later](tooz-rejoin-that-timed-out-undid-a-leave.md).

## Test

Six tests in `clients/python/tests/test_tooz.py`, from `test_a_group_that_was_left_is_not_joined_again_however_it_was_named` on. Each failed before the fix.

## Cost

A leave can wait for a heartbeat, for up to the timeout.
