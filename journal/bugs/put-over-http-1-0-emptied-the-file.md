# A PUT over HTTP/1.0 emptied the file

## How it showed

Independent testing of the real programs sent `curl -0 -X PUT -H 'Transfer-Encoding: chunked' -d new`, and a hand-written `PUT` over HTTP/1.0 with a body and no length.
Each got 204, and left the file empty (R68). Two more requests had a part ignored: `PUT /v1/files/f?` wrote `/f`, and an `If-Match` in a trailer guarded nothing.

## Cause

In HTTP/1.0 package http drops `Transfer-Encoding`, and takes a missing length for zero. `checkChange` did not ask for a length, looked only for a query that was not empty, and did not look at trailers.

## Fix

All three get 400. A trailer is refused if its name begins with `If-` or is `Bastion-Sequencer`.

Over HTTP/1.1 a request with neither a length nor chunks has an empty body by definition, and `curl -X PUT` sends one, so that still writes an empty file.

## Still open

Over HTTP/2 package http discards a trailer that no `Trailer` header announced, so the server cannot refuse that one. HTTP forbids conditions in trailers (RFC 9110, section 6.5.1),
but R68 makes no exception, so this is among the README's known issues. To see the trailer the server would have to parse HTTP/2 itself, which has not been tried.
`TestKnownIssueConditionInAnUnannouncedHTTP2TrailerIsIgnored` is expected to fail.

## Test

`TestAChangeThatWouldBeMisreadIsRefused`.

## Cost

An empty `PUT` over HTTP/1.0 must say `Content-Length: 0`, as RFC 1945 requires.
