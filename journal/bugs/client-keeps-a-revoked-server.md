# A client kept its connection to a revoked server, and a thief could renew its ticket for ever

## How it showed

Found by earlier work on the project, which listed it as a limit.

By reading, and then in tests. A client that was given a new `revoked` stayed with a server on that list for as long as the server liked. And a thief of a proxy's keys
who had once answered a client's ticket could give it a new ticket each time, and so pose as a server after its certificate had expired.

## Cause

Only servers reviewed their open connections. A resumed handshake shows no certificate, and nothing bounded a chain of resumptions.

## Fix

A client reviews its connections each second (`trust/review.go`). A resumed one is closed after two days, or when `revoked` or `ca.crt` changes, since any server may be at its other end.
It drops its ticket every seven days. A server's ticket keys end nine days or more before its certificate, so nothing made with them outlasts that.
The Python client, which does not resume, connects again when its credentials change or its server's certificate expires.

A client that lacks the new list still cannot know of the revocation. That is in the README's known issues.

## Test

`TestAClientLeavesARevokedServer` and `TestATicketIsNotRenewedForEver` in `internal/net/trust`, and `test_a_client_leaves_a_server_that_has_been_revoked` for Python.

## Cost

A client in TLS reads its credentials' files once a second. When it gets a new `revoked`, it connects again if its connection was resumed, and keeps its session.
