# A stranger kept out all new connections from its own address

## How it showed

Found by earlier work on the project, which listed it as a limit.

Silent connections from one address filled the places for strangers for 10 s each. Behind a load balancer, that refused every new client.

## Cause

When the places are full, the newest connection of the address that holds most is refused.

## Fix

In part. A connection that is still a stranger's after 2 s gives way to a newer one of its address (`fair.Conn.stall`). To always evict the oldest would let an honest crowd behind one
address cut off its own handshakes. A stranger that keeps connecting five times as fast as before still keeps others out, which is in the README's known issues.

## Test

`TestAStalledStrangerGivesWayToOthersAtItsAddress` in `internal/net/fair`. The faster flood was [dealt with later](silent-flood-kept-out-its-address.md).

## Cost

While the places are full, an honest handshake that takes over 2 s may be cut off.
