# A proxy that reached only followers which were cut off from the master served nobody

## How it showed

Found by an independent review.

The master was cut off from two followers and their site's proxy, and stayed in office with the other two. The proxy could reach only the first two.
The four followers were well and reached one another, but the proxy's clients waited for as long as the cut lasted.

## Cause

A tunnel had one hop, and a follower that did not hear the master gave none.

## Fix

Such a follower campaigns. One that does not help it, because it hears the master, now answers with the master's name (`consensus/referral.go`).
For five election timeouts the first then names that master to its proxies, and carries their tunnels on through the second. A tunnel has at most two hops.
A referral is sent only once the master has been heard again, so there is none in an ordinary failover.

## Test

`TestAFollowerThatIsCutOffTunnelsThroughAnother`, and `TestProxyIsServedThroughFollowersThatAreCutOffFromTheMaster` with real processes.

## Cost

One more kind of message between replicas, which an older release ignores. If that master then dies, the follower goes on naming it for up to a second.
