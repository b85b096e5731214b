# The fence lost the last byte of a response whose handler then hijacked the connection

## How it showed

Found by reading the code, and then reproduced. A handler wrote and flushed a response of known length, and took over the connection. The peer got all but the last byte.

## Cause

The fence withholds that byte until the handler returns, and by then the server no longer had the connection.

## Fix

`Hijack` sends what is withheld first. It does so only if the connection can be hijacked, so that a failed attempt does not complete a response that a successor may yet overtake.

Independent testing then found that an empty response, flushed with no status, still lost its header. The flush now implies the status (`TestEmptyResponseThatWasFlushedArrivesIfItsHandlerThenHijacks`).

## Test

`TestResponseIsWholeIfItsHandlerThenHijacksTheConnection` and `TestHijackThatCannotSucceedCompletesNoResponse`.

## Cost

A response that is whole when its handler hijacks the connection can no longer be broken off, just as one that the handler writes to the connection itself.
