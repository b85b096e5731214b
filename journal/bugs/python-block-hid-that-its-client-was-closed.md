# A Python lock's block ended quietly though its client had been closed

## How it showed

Found by an independent review, and then reproduced. A client was closed, as a signal handler may do, inside `with client.lock(...)`. That frees the lock, yet leaving the block raised nothing.

## Cause

Only `Expired` and `Jeopardy` were taken for a loss.

## Fix

Leaving the block raises `Closed` too, for a lock and for a term. In a forked child it still does nothing.

## Test

`test_a_block_reports_that_its_client_was_closed`.

## Cost

A program that closes its client inside such a block on purpose must release the lock first, or catch `Closed`.
