# After a narrow link had healed, a call waited for 6 s

## How it showed

Found by independent testing of the real programs, in two runs. A client's link had been narrowed to 64 kbit/s. After it healed, a session with a lease of 30 s heard nothing for 6.4 s.
Sessions with the default lease were served in time.

## Cause

A slow renewal shortens the time between KeepAlives, if the lease is long. The next KeepAlive was then due at a time that had already passed, by up to a second.
The Go client took that for a late timer, and so for a sign that its own machine was overloaded. It added four times as much to each wait before it looked for another connection.
Meanwhile TCP was waiting to resend what the narrow link had dropped. A slow answer to the opening of a session had the same effect.

A trace of the client on narrow links showed this false lateness many times. It did not catch a wait of 6 s, but the delays add up to what was recorded:
0.4 s to the ping, 0.8 s after two moves, 1 s for the round trip, and 4 s for the lateness.

## Fix

A KeepAlive is never made due earlier than the step that schedules it. The Python client sends it in that step, and did not have the bug.

## Test

`TestASlowRenewalDoesNotDelayTheSearchForAnotherConnection` and `TestASlowOpenIsNotTakenForALateTimer`.

## Cost

None is known. A client whose timers are really late is as patient as before.
