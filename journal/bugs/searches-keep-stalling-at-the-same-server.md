# A client's searches keep stalling at the same server

This bug is open. It has cost only time, and the clients of `bcd812be` and `847fe015` have it too.

## How it showed

[Independent testing of the real programs](../runs/testing-dial-fixes.md) gave three proxies and two of five replicas an MTU of 1,280 bytes, in TLS, under 240 to 300 holders. The cell went on serving.
Go clients with leases of 3 s waited for 9 to 24 s, and those with the default for 6 to 7 s. No session was lost.

## Cause

Two more runs logged each step of the clients. The proxies behaved well: within about 2 s they said that they were cut off, and went on saying so. The clients searched once a second, as they should.

Such a search tries the best two addresses in turn, and then one replica at random. A handshake in TLS with a faulty server is sometimes quick, probably when it is resumed, but otherwise it stalls for the whole second that it is allowed.
The next search then replaces this one, and begins with the same two addresses, because a search tells the address book nothing of its failures. So the replica's turn does not come.
One client stalled at the same follower in each search for 10 s, with a sound replica next in line in most of them.

A client gets away when a handshake happens to pass, or when it gives up its connection for want of renewals. In the second case it takes the first server that answers, which may be the next faulty proxy.

The test shows that a hung server has the same effect, beside a proxy that is cut off. That has not been tried on the real programs, and nor has the Python client.

## Fixes that were considered

None was built.

- To put a server that stalled one search last in the next is the likely cure.
- To overlap the handshakes, as a search does when its proxy has named replicas, would do too.

But crowded proxies also stall handshakes, and can say that they are cut off. Either change would then send more of a fleet's handshakes to the replicas, just when those have least time for them.
So it must first be measured in [storms of reconnections](../runs/storms-and-hung-servers.md), where earlier fixes for long waits lost sessions.

## Test

`TestKnownIssueSearchesKeepStallingAtTheSameServer` is expected to fail. It runs five searches on a fake clock, and none reaches a replica.
