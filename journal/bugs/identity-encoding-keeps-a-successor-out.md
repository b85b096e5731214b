# A frozen gRPC peer that asked for no compression kept its successor out

## How it showed

Found by independent testing of the real programs. Under `ServeHTTP` and with a codec of the server's own, a holder that sent `grpc-encoding: identity` was frozen. Its successor's call timed out.

## Cause

The fence sends directly, and so may block, if the handler has changed the compression. gRPC reports `identity` as received and nothing as sent, which looked like a change.

## Fix

`identity` counts as no compression.

## Test

`TestFrozenPeerThatAsksForNoCompressionDoesNotKeepItsSuccessorOut`.

## Cost

None.
