# Probes filled the narrowest links

## How it showed

Found by an independent review, and left open by [the first fix](probes-filled-narrow-links.md). In the consensus tests' cell of five, with 60 KB/s for each replica, small writes waited for up to 6.4 s,
and there were eight elections in 70 s. Without probes they waited for 0.02 s. At 125 KB/s they waited for 0.5 s, with three elections.

## Cause

The probes that [find a wrong MTU](master-with-a-wrong-mtu-stayed.md) have 9,000 bytes, and the master's answers to them took 72 KB/s unless they were late.
Its heartbeats took 47 KB/s, most of that for repeats. And once it seemed slow, its followers pinged it four times as often.

## Fix

A follower whose small probes are slow to most of the other followers takes the network to be narrow all over. Then:

- Its probes have 1,500 bytes, and go to the master every 2 s. That still fills a packet, since so narrow a link has no jumbo frames.
- It does not ping more often for a slow master.
- The master repeats a heartbeat to it only if the next is late, and it uses its longest election timeout.

It goes on probing the others, and returns to normal once a majority answer quickly. So a master that alone is narrow is still found.
At 60 KB/s writes now wait for 0.04 s, after one wait of 4 s when the links narrow. At 125 KB/s they wait for 0.02 s, and there is no election.

Smaller probes alone, and then fewer pings as well, left waits of 5 s at 60 KB/s: the heartbeats had left no room to recover in.
To compare a probe with the last ping made a follower see a wide network whenever that ping had met a queue, so it took the quickest of the last 64. That [failed with jitter](followers-took-jitter-for-a-narrow-network.md).
A token bucket passes a tiny probe at once. So a follower that has just been misled stays with tiny probes for 30 s.

What remains is in "Known issues" in the README.

## Test

`TestProbesDoNotFillTheNarrowestLinks`, `TestProbesSeldomTryLinksThatLetBurstsThrough` and `TestMasterWithAWrongMTUHandsOverOnANarrowNetwork`.
`TestMasterThatStaysNarrowWhenTheNetworkWidensHandsOver`, `TestProbesThatAFaultOfTheWholeNetworkHeldUpDeposeNobody` and `TestLargeEntryOnLinksThatAreAllNarrowDeposesNobody` guard what the fix must not break.

## Cost

The peer protocol has one more field, which an older release ignores. On a narrow network a failover takes up to 0.15 s longer, and a wrong MTU up to 4 s to find.
Machines that are all short of CPU can look like a narrow network. For as long as they do, a path that passes 1,500 bytes and drops jumbo frames is not noticed.
