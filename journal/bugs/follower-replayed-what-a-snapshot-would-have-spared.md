# A follower replayed what a snapshot would have spared it

## How it showed

Found by an independent test under overload. A follower of three was down through 40 s of small overwrites. It returned, and the other follower died.
A write waited 10.8 s, and five of five sessions with a lease of 3 s and a grace period of 5 s were lost.

## Cause

No answer leaves until a majority has applied the log (V4). The others kept the log for as long as it had fewer bytes than a snapshot,
but small operations take about ten times as long to apply as their bytes suggest.

## Fix

The log for an absent member is also bounded by its operations (`consensus/replaycost.go`). In the same case, with 420 MB of files, the follower was current 2.5 s after its start.
When the other was killed half a second after that start, a write waited 2.5 s and no session was lost. Each is one run.

Our first bound began at 500,000 operations. An independent test showed that this made a wait of 1.5 s into one of 10 s, on a link of 100 Mbit/s.
So the log is now always kept for two million, which take 4 to 8 s at the rates of the two tests. With 3.5 million the first case failed again, with a wait of 14 s.

## Test

`TestFollowerTakesASnapshotIfThatIsQuickerThanTheLog`.

## Cost

More snapshots, after two million missed operations or more. They need room for a second copy. On links well under 1 Gbit/s they can take several times as long as the log, which itself took about 4 s or more.

## Still open

[A shortcut](../refilling.md#a-follower-that-the-majority-waits-for) has since closed most of this.
The choice goes by fixed rates, not measured ones. If the way that is chosen takes over 5 s, the cell still waits that long (`TestKnownIssueFollowerThatIsSlowToCatchUpStopsTheCell`).
Reads and writes cannot go sooner, since only the master has the state that they rest on. Two ways to save the sessions were thought through, and not built:

- To renew on an unconfirmed state. A renewal extends the cache lease too, so a wrong master could keep a stale cache alive. Released clients ignore one without a cache lease.
- To commit nothing through such a follower, so that the master's state stays confirmed. But the follower that dies has usually acknowledged one more entry than it has confirmed.
