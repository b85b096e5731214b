# The Python test of an interrupted wait could hang

## How it showed

Once, on a busy machine, `test_an_interrupted_wait_withdraws_its_claim` waited for five minutes, until it was interrupted by hand. With frequent collections of garbage it recurred once in some thousands of runs.

## Cause

The test was at fault. It sent one signal, whose `KeyboardInterrupt` was raised while the main thread was running the finalizer of an earlier client's sockets. Python prints and drops an exception there, so the wait went on.

## Fix

The test sends the signal until its handler has run within the wait itself, and the wait has a timeout. It still requires the `KeyboardInterrupt`, that any further `acquire` is a copy of the same claim, and that the next new change releases that claim.

## Cost

None.
