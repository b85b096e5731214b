# An overtaken response to HEAD, or over HTTP/1.0, arrived whole

## How it showed

Found by independent testing of the real programs. A fenced handler flushed half of its answer, and was overtaken. Over HTTP/1.0, which reverse proxies often speak,
`curl` reported a whole 200 with half of the body, even for a `PUT`. A `HEAD` got its 200 over any protocol.

## Cause

The guard breaks the connection so that a response is left unfinished. But in HTTP/1.0 a body of unknown length ends when the connection closes, and the header is all of the answer to `HEAD`.
A handler that sets `Transfer-Encoding: identity` has the same effect over HTTP/1.1.

## Fix

The guard holds such a response in memory until the handler has returned, so an overtaken request gets 409. It removes `Transfer-Encoding: identity`, so that the body goes in chunks.
To reset the connection would not do, since middleware often hides it.

At first a body that declared more than the guard can hold was passed on at once. Independent testing noted that middleware could remove that length, and a test then got a whole 200 with a hundredth of its body.
The guard cannot learn of that before the response has begun. So it now passes such a body on only to the server's own writer.

[Further testing](../runs/testing-proxy-and-fence-fixes.md) found that the server itself drops the length if the handler also sets `Transfer-Encoding: chunked`. HTTP/1.0 has no such header, so the guard now removes it, and the length stays.

## Test

`TestResponseThatNeedsNoEndingIsNotWholeIfItIsOvertaken`, `TestLongResponseOverHTTP10IsNotWholeThoughMiddlewareRemovesItsLength`,
`TestLongResponseOverHTTP10IsNotWholeThoughItsHandlerAsksForChunks` and `TestHeldResponseArrivesIfItIsNotOvertaken`.

## Cost

A fenced handler cannot stream over HTTP/1.0, and must return before a `HEAD` is answered. Each such request can hold 8 MiB.
Over HTTP/1.0 a longer body must declare its length, and no middleware outside the guard may wrap the writer, even one that only logs. Otherwise the answer is 505, although the handler has run.
