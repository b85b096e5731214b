# An idle Poll failed without a reason, or sent nothing

## How it showed

A review found that a `Poll` in JSON that fails after 20 s has status 200 and a body of spaces that is broken off. A `Poll` in gRPC sent nothing for a minute, so a balancer could end it.

## Cause

The space that keeps a JSON call alive must follow its status. A unary call in gRPC has nothing to send before its one message.

## Fix, in part

The broken body now has the status and the error. It is not JSON, so that no caller reads it as an absent node. Connections in HTTP/2 are pinged after 20 s of silence.

The status is still 200, and a balancer that times each stream still ends a call in gRPC. These were considered:

| design | why not |
|---|---|
| Send `102 Processing` in place of the space | The manual promises the space, and Python's `http.client` takes 102 for the final status. |
| End the body as a JSON error | A lenient caller would read it as a node with no `stat`, which means that it has been deleted. |
| Answer with the unchanged node, so that the next call gets the true status | `Poll` promises a version that is not the known one, and a caller may act on any answer. |
| Pad the gRPC message a few bytes at a time | Its length comes first, so every long `Poll` would be as large as the largest file. |

## Test

`TestAnIdleWatchIsNeverSilentForLong` and `TestAnIdleConnectionInHTTP2IsPinged`.

## Cost

Three times the pings on idle connections.
