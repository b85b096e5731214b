# An interrupt left a mirror locked, and a cancellation left a thread

## How it showed

In an independent test of the Python client, about one `KeyboardInterrupt` in 150 during `view` left every other thread unable to view. Each cancelled `aio` recovery also kept a thread until the outage ended.

## Cause

The interrupt came between `acquire` and `try`. The recovery's thread was never told of the cancellation.

## Fix

The mutex is acquired inside the `try`, and released if this thread has it. The thread looks for a cancellation as it polls.

## Test

`test_interrupts.py`.

## Cost

None.
