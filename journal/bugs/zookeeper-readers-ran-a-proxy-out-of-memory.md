# ZooKeeper's readers ran a proxy out of memory, and a late answer could crash one

**Found by** an independent test of a cell at its bounds, and an independent reading of the relay, on release 0.8.

## Large results

**How it showed.** 15,000 clients of a proxy of 512 MiB each read one node of 1 MB. Its cgroup killed it within 8 s.

**Cause.** A read set aside 128 KiB whatever it would bring, so some 330 were out at once, and each result is in memory about four times on its way from the link to a packet.

**Fix.** A read now tells the master how many bytes it has memory for, and sets aside four times that. It begins at 32 KiB. If its first request needs more the master says only how much, and the read waits its turn for that.
A connection goes by the size of its last read, so one that keeps reading large nodes makes one trip. A master of 0.8 ignores the limit, so the bound holds once the master is upgraded.

| option | |
|---|---|
| Set aside the worst case for every read | Nine reads at once for a principal, at a proxy of that size, however small they are. |
| Learn the sizes from earlier results | The first burst is the one that kills. |
| **Ask with a limit** | One more round trip for a first large read. |

A server now also aims at seven eighths of its memory when `GOMEMLIMIT` gives that, as it did for a cgroup's limit. It had let garbage fill all of it.

**Measured,** once each, on a crowded machine. The proxy peaked at 444 MiB, which is where it has Go collect, and with small nodes at 316. It had 172 MiB live and 63 of stacks, of which about 60 were results.
All 15,000 got a node of 250 kB within 19 s. With 1 MB, 7,289 got it before their own timeouts of 33 s.

**Not changed.** A connection's own 11 KiB are counted by the number of connections, and the port's budgets do not shrink below their floors for them. Known issue 20 stands.

**Test.** `TestLargeResultsComeOnlyToAReaderThatHasMemoryForThem`.

## A call that ended while it waited

A change that is sent twice can be refused, come again, and get the other copy's answer while it waits in the proxy's queue. It was then sent again, or shed, and the second dereferenced nil. No trigger on a real cell is known.
The queue now passes over a call that has ended. `TestCallThatIsAnsweredWhileItWaitsIsNeitherSentNorShed` panics without that.
