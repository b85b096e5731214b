# tooz's `stop` did not return in an outage

## How it showed

Independent testing of the real programs. A coordinator had been started with `start_heart=True`, and an outage had outlasted its session. With a timeout of 2 s, `stop` was still running after 40 s (R123).

## Cause

Tooz's `stop` waits for its heart. The heart repeats a `heartbeat` that raises for ever, and looks at whether it has been stopped only after one that returns. Ours raised while no session could be opened.

## Fix

During `stop`, a `heartbeat` that fails returns. And `stop` closes the session before it waits for the heart, so that the two waits overlap.

## Test

`test_a_stop_ends_a_heart_that_cannot_replace_its_session`.

## Cost

None.
