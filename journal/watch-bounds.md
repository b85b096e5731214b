# Bounding what a client's watches and interests cost

An independent review reproduced two ways in which an honest client could disable itself.

## Many watches

**The problem.** Each watch made its own read, and those reads were outside the window of 128 that bounds all others. One write to
a 256 KiB file with 450 watchers in one client overflowed the 96 MiB that a proxy queues for a connection. The proxy dropped the
connection, the client sent every read again, and so on until it lost its lock. As many watches of different large files did the same.

**What was chosen.** A cache entry makes one read for all its watches, and these reads have a window of 128. Sharing alone would
not help watches of different files, and a window alone would still send one file a thousand times. The window is separate
because the master holds a watch's read while a change to its name is on its way, and ordinary reads must not wait behind that.

A watch that begins while the read is in flight cannot be given its answer, which may be older than a write that was already
acknowledged. It takes a cache hit if the answer was kept, and otherwise shares the next read. If the read in flight is one that
the master may hold, it is replaced, so that a watch's first event does not wait for a slow write.

With 1,000 watchers on loopback, all were told with no reconnection: in 11 ms for one 256 KiB file, in 115 ms for a group of
5,000 members, and in 652 ms for 1,000 different 256 KiB files. Each is one run on a busy machine.

**What it costs.** If changes to 128 of one client's watched names are all held up, its other watches wait until one of those ends.
A cancelled read still frees its place at once, though its answer may be on the way. [A later review](runs/review-revocation-and-watches.md) showed that neither cost had a bound, and mended both for watches.

## Interests that were never removed

**The problem.** A `Forget` went in a frame, unanswered. The client dropped those past 512 in a frame, the proxy those past 4,096 or
with no master, and any fault lost those in flight. The design counted on the next invalidation to prompt another, but a deleted
file has no next invalidation. A client that read and deleted 1,000 files a second reached the limit of 65,536 interests in 80 s.

**Options**, of which only the last was built:

- Queue them in the client and the proxy. Every broken connection and failover would still leak those in flight.
- Have the master invalidate the names of a session that is at its limit. That voids good entries, and does nothing for a quota.
- Send them in a request. Requests are already sent again after every fault, take turns among clients, and wait when the log is busy.

The master answers only when the state no longer has the interests. It looks, rather than trust the entry, because an entry applies its
removals before its additions, so a removal that shares one with a cancelled read has no effect. What entries mean has not changed.
The field in the frame stays for older clients, and a client falls back on it if an older master refuses the request.

The same client now held 24,280 interests after 40 s, and 16,289 after 80 s.
