# Clients stayed with a proxy whose link was too narrow

## How it showed

Found by an independent review. A proxy that stands alone had a link to the master that passed every packet, but far too few. Its clients' calls waited
for up to 10 s beside other proxies that were well, until their KeepAlives timed out. If those got through, the clients stayed.

## Cause

The proxy saw only that the master had not taken its batches. A busy master does that too, and must not make every proxy move its thousands of clients.

## Fix

Each end of a link already reported a batch that was slow to arrive, as a pong. That report is now marked. A busy master reads at full speed and then withholds credit,
so a second or more of such reports points to the link. If calls have also waited for about 2 s, on the link or for room on it, the proxy is **congested**.

It then says so in its pongs, and its welcome says that it has no master. A client that is waiting looks for a server that has one, in Go and in Python.
Idle clients stay, and the proxy stays ready, because one tenant's large calls can fill a link for a few seconds.

To send all clients away, as a replica's own proxy does, was ruled out by argument. If every link is narrow, a large call would start again on one proxy after another, for ever.
So one call moves at most twice for this reason.

## Test

`TestClientsLeaveAProxyOnANarrowLink` and `TestAProxyIsCongestedIfCallsQueueForItsLink`. `TestAProxyIsCongestedOnlyWhileCallsWaitForItsLink`, `TestAProxyKeepsItsClientsWhileTheMasterIsOnlyBusy`,
`TestACallLeavesACongestedProxyOnlyTwice` and `test_a_call_leaves_a_congested_proxy_only_twice` guard what the fix must not break.

## Cost

The proxies' protocol and the clients' each have one more field. An older client ignores it, and an older master does not mark its reports.
While a proxy is congested, each of its waiting clients dials up to three servers every 2 s. If every link is too narrow, a call can lose 8 s by its two moves.
