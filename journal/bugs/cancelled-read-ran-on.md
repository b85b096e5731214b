# A cancelled task ran on, if it was waiting for its turn to read

## How it showed

An independent test cancelled 2,000 tasks that looped on `fetch` with a timeout, under Python 3.11. Up to 512 never saw the cancellation.

## Cause

The wait for one of the 1,024 turns used `asyncio.wait_for`. Before Python 3.12 that swallows a cancellation which comes just as its work ends.

## Fix

It uses `asyncio.wait`, and gives back a turn that it got as it was cancelled.

## Test

`test_awaiting.py`.

## Cost

None.
