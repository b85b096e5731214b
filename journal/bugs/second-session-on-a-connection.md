# A second session on one connection was given the first one's results

## How it showed

Found by an independent review.

A client of frames gave its session up in an outage, and opened the next on the connection that it still had, as `docs/protocol.md` allowed.
Its first write was acknowledged and never made, and its lock moved while it was safe. The Go and Python clients never do this.

## Cause

The relay passed the `open` on and gave the client the new secret, but kept the first session's token for the connection. So the new
session's change 2 was answered with what the old session remembered of its own change 2, and the old session held the lock.

## Fix

A connection serves one session. The relay refuses an `open` with `INVALID` if the connection has a session, or another `open` that is
unanswered (`client.mayOpen`). To switch sessions instead would be unsafe: frames do not name their session, so the old one's replies,
still on their way, would pass for the new one's. A repeat of an answered `open`, which the gateway can send, is refused after the answer,
and nobody is waiting for that refusal.

## Test

`TestAConnectionOpensOnlyOneSession` in `internal/core/relay`.

## Cost

The protocol is narrower: a client makes a new connection for each session. Its version is unchanged, since a second `open` never worked.
