# The gateway: other languages, without trusting it with time

## The problem

Programs with no client library want gRPC or JSON, and the same promises. The obvious gateway runs a Go client for each caller.
That client renews the lease for as long as the *gateway* lives: a frozen holder keeps its lock for ever, and a live one loses it
when a gateway dies. It breaks L2 and P6 both, so it was never built.

## Whose session

| | a gateway's death | a repeated change | |
|---|---|---|---|
| a Go client for each caller | loses the caller's locks | unknown | no |
| a session for each call | nothing | unknown | three log entries for a read; no |
| **one of the gateway's for each principal** | nothing, as it holds nothing | unknown, and said to be | for calls that name no session |
| **the caller's, on a connection for each call** | nothing | once, by its ticket | for the rest |

The last keeps no table of sessions, so there is nothing to bound, expire, or find at another gateway. Its connections are not
pooled: one is a pipe within the process, and its cost is lost in the noise. Three runs of
`go test ./internal/front/gateway -run XXX -bench . -benchtime 500ms`, one replica, on a 32-core Xeon that was busy with other work:

| one call after another | by gRPC | by frames |
|---|---|---|
| a write with a ticket, on a new connection | 1.4 to 1.6 ms | |
| a write without | 1.3 to 1.5 ms | 0.7 to 1.3 ms |
| a read, past any cache | 0.48 to 0.52 ms | 0.05 ms |
| a KeepAlive, which waits for the proxy's next batch | 10.5 to 10.7 ms | |

**The caller numbers its changes.** A gateway cannot: the repeat may go to another. A free-form key, as HTTP APIs have, would need
new replicated state and a rule for forgetting it. A ticket is the [lanes](lanes.md) that the cell has already, and for a caller that
does one thing at a time it is a counter. The price is that a number used twice gets the first result. We refuse that where the
reply is plainly another change's, and cannot where both are writes. (That was later [mended](tickets.md).)

**A broken `Acquire` leaves its claim.** To withdraw it would be tidy, but a gateway cannot tell a caller that gave up from one that
is calling again elsewhere, and may by now have been granted the lock there.

**A watch is the gateway's own**, acknowledged by the gateway. That is sound because a stream of events is not a cache: nobody is
promised to have heard before the write returns. It ends when the gateway's lease does, since silence would read as "no change".

## Connect or grpc-go

The HTTP address already had a `net/http` server, with the TLS and the identity check in it. Connect's handlers are plain
`http.Handler`s, and give JSON from the same code. grpc-go would have needed a port of its own or its experimental `ServeHTTP`, and
a second library for JSON. Neither was measured against the other. Tests call it with grpc-go and with Python's gRPC as well.

Connect's JSON skips unknown fields, so `if_generaton` would make a guarded write an unguarded one. Ours refuses them.

gRPC has no code for "outcome unknown". `UNAVAILABLE` is the one on which libraries and meshes call again, so we give it only where
that is safe, and `UNKNOWN` otherwise. A broken connection still shows as `UNAVAILABLE`; the kind in the trailer tells them apart.

## A way in for the gateway alone

`wire.Forward` lets the gateway give a client requests in the schema's terms. Without it each request would be turned into the public API's terms and back, and
every new field of the schema would be dropped until somebody noticed. The watch does convert, and did drop the ACL when that came.

## Can the tests fail?

`examples/python/cache.py`, which [the Python client](python.md) has since replaced, follows docs/protocol.md, but its author had read the Go client too, so it shows that the document's rules
suffice, and not that a stranger would understand them. Five rules were taken out of it in turn: the look at the clock, voiding on an
invalidation, `cacheable`, C4 and C6. `TestPythonCacheIsNeverOutOfDate` saw a stale read each time, in two runs of two.

The gateway was made, in turn, to acknowledge for its caller, to renew while a call waits, to ignore tickets, to believe a hello's
principal, and to keep a watch open in jeopardy. The first, third and fourth failed a test, and the other two hung one.

## An outside reader

Someone who knew the promises, but had read neither client, then wrote a third from the document and the schema: 135 lines of Python
over TCP. It worked at the first try. Against `bastion put`, through `kill -9` of the master and two SIGSTOPs past its cache lease,
none of 6,938 reads was stale and 6,848 were hits; 3,131 increments counted 3,131; its watch ended on the last write, and its lock
held. Without its look at the clock, a like run saw a stale read.

The rules sufficed, but could be misread. A `Forget` was to carry "the counter's present value": taken as the next number, and
overtaken by a read, it cancels the new interest, and that gave a stale hit when tried. The second page of a listing comes back
`cacheable`, and nothing said not to keep it as the whole. Nothing said that dropping an entry spoils the answer on its way, that
`patience` is no deadline (a write with a patience of 0.2 s took effect after 2 s), or that a version is not a generation. The operations,
most requests and the form of a path had to be found by trying. All are in the document now. `shed` was never provoked, so what is
said of it comes from the schema alone.
