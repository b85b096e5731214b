# An overtaken response of known length arrived whole

## How it showed

Found by an independent review, and then reproduced. A fenced handler wrote 3,000 bytes under a `Content-Length`, and was overtaken before it returned.
Behind middleware that hides the connection, the former holder got the whole response. If the handler had flushed, it did so with no middleware too.

## Cause

The guard breaks the connection so that a response is left unfinished. But one of known length needs no ending, and `net/http` sends what it has buffered as it closes a connection.

## Fix

The guard withholds the last byte of such a response until the handler has returned without being overtaken. A response that has no body is not flushed before then.
The answer to `HEAD` was passed on as before, which was [a bug too](overtaken-response-to-head-or-http-1-0-arrived-whole.md).

## Test

`TestResponseOfKnownLengthIsNotWholeUntilItsHandlerReturns` and `TestResponseOfKnownLengthArrivesWholeIfItIsNotOvertaken`.

## Cost

A fenced handler cannot finish its response early by flushing it, and then go on working.
