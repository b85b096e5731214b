# A PUT over HTTP/1.0 emptied the file

## How it showed

Independent testing of the real programs sent `curl -0 -X PUT -H 'Transfer-Encoding: chunked' -d new`, and a hand-written `PUT` over HTTP/1.0 with a body and no length.
Each got 204, and left the file empty (R68). Two more requests had a part ignored: `PUT /v1/files/f?` wrote `/f`, and an `If-Match` in a trailer guarded nothing.

## Cause

In HTTP/1.0 package http drops `Transfer-Encoding`, and takes a missing length for zero. `checkChange` did not ask for a length, looked only for a query that was not empty, and did not look at trailers.

## Fix

All three get 400. A trailer is refused if its name begins with `If-` or is `Bastion-Sequencer`.

Over HTTP/1.1 a request with neither a length nor chunks has an empty body by definition, and `curl -X PUT` sends one, so that still writes an empty file.

## What that fix missed

Independent testing found three more requests that were applied with a part ignored. Going through what else package http discards gave the last two.

| request | what happened | now |
|---|---|---|
| HTTP/2, with a condition in a trailer that no `Trailer` header announced | The condition was ignored. | The stream is reset. |
| `Content-Range` in a trailer | The fragment replaced the file. | 400, as for `Range`, `Content-Encoding`, `Content-Length` and `Transfer-Encoding` there |
| HTTP/1.0, with both a length and chunks | The chunks' framing was stored. | 400, and the connection is closed |
| HTTP/2, with a length, but ended by its headers; or with two lengths | The file was emptied, or the second length ignored. | 400 |
| A `GET` with a condition or a sequencer in a trailer | It was not tested. | 400 |

No handler can see the first or the third. Package http keeps an HTTP/2 trailer only if it was announced, in a map that is made before the handler runs, so a handler cannot announce one itself.
And it deletes `Transfer-Encoding` from an HTTP/1.0 request. But the port already reads each connection's bytes, to charge for them, so `caller/framing.go` looks there.

- A `HEADERS` frame on a stream that is not new is a trailer. The port clears its `END_STREAM` flag, so package http resets that stream as malformed, and the handler never sees the body end.
- A `Transfer-Encoding` line between a line that ends in `HTTP/1.0` and the next empty one marks the connection. HTTP/1.0 requests on it are then refused.

Other cures cost more. To close the connection at each trailer would end its other streams. To offer HTTP/2 only to gRPC cannot be done, since the protocol is chosen before the first request.
To refuse every `PUT` over HTTP/1.0 would shut out reverse proxies that speak it, as nginx long did by default.

## Tests

`TestAChangeThatWouldBeMisreadIsRefused`, `TestAChangeOverHTTP2ThatWouldBeMisreadIsRefused`, `TestATrailerNeverEndsItsStream` and `TestTransferEncodingOfHTTP10IsFoundInAnyPieces`.

## Cost

- An empty `PUT` over HTTP/1.0 must say `Content-Length: 0`, as RFC 1945 requires.
- Over HTTP/2 a harmless trailer is refused too, since to read its names would take a second decoder of the connection's compressed headers. gRPC clients and browsers send none.
  If a packet ends within the last four bytes of that frame's header, its flags have already been passed on, so the whole connection is closed.
- The search of HTTP/1 bytes does not know where bodies end. So a file that quotes an HTTP/1.0 request with a `Transfer-Encoding` may be refused over HTTP/1.0, as is a later HTTP/1.0 request on that connection. HTTP/1.1 is not affected.
