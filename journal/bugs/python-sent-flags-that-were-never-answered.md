# Python sent flags that were never answered

## How it showed

Found by an independent test of the clients. `lock(wait=5)` and `write(parents=2)` hung until their timeouts.

## Cause

The codec sent a flag as any number. The server read it as 1, so the request's checksum was wrong each time it was sent.

## Fix

The codec raises `TypeError`, in the caller's thread. To take 5 for true would make `wait=5` wait for ever, where its author meant five seconds.

## Test

The test of bad arguments in `test_client.py`.

## Cost

None.
