# A large call held up a proxy's renewals, and never finished

## How it showed

Found by independent testing of the real programs. A client wrote 250 KB through its only proxy, whose link to the master carried 150 kbit/s. The write had not finished after 70 s, and the session had gone into jeopardy.
So did other sessions at that proxy, and large reads did the same.

## Cause

The proxy gave the whole batch to the kernel, and every KeepAlive waited behind it. After 5 to 9 s the client connected again and sent the call again, behind the first copy, whose reply now had nowhere to go.

## Fix

Each end of a link cuts large batches into fragments, and gives the kernel the next only when it has sent nearly all of the last (`wire/interleave.go`). Urgent batches go in between.
They could always overtake a batch that had not been begun, so no rule of leases or caches changes.

No fragment waits for an answer. [Earlier attempts](flood-fills-a-narrow-link.md) to limit what is on a link were undone because they slowed wide links with long round trips.

These are single runs of the real programs, with a round trip of 20 ms, a queue of 200 ms, and a bystander who made small writes:

| | before | after |
|---|---|---|
| writes of 250 KB at 150 kbit/s | none in 45 s; both sessions in jeopardy three times | 15.5 s each; no jeopardy or reconnection |
| the same with a queue of 2 s | the same | 16 s each; no jeopardy or reconnection |
| reads of 250 KB at 150 kbit/s | none; the bystander waited 31 s | 19 s each; the bystander waited 2.7 s |
| 16 such writes at once, at 1 Mbit/s | 1 in 20 s; both sessions in jeopardy | 8; no jeopardy |
| 16 such reads at once, at 1 Mbit/s | the bystander waited 6.5 s | 0.4 s |

The fix at first caused a new bug. A watcher used to learn that its proxy was congested because its late renewal made it ping. With prompt renewals it stayed, and beside a flood of large reads
at 1 or 2 Mbit/s it heard of changes 15 to 19 s late. Now a renewal says `congested` to a client that has a read unanswered. In the same runs the watcher was then 2.3 s late as before, or skipped one change of those made every 3 s.
Older clients heed that too.

## What stays open

Nothing can pass what TCP has sent. At 60 kbit/s, and sometimes at 100, the old fault still shows, and fragments of 8 KiB did no better than those of 16.
A follower that carries a tunnel, or any other relay of TCP, has buffers of its own, and outside Linux so has the sender. Small writes still [wait behind large ones](flood-fills-a-narrow-link.md), since batches of calls keep their order.

## Test

`TestUrgentFramePassesALargeOneThatHasBeenBegun`, `TestARenewalTellsAWaitingWatcherOfCongestion` and `TestLargeBatchesGoInFragmentsOnlyToAProxyThatTakesThem`. `TestInterleavedFramesStayWholeAndInOrder` and `TestBatchWhoseFragmentsArriveSlowlyIsReported`
guard what the fix must not break. `TestKnownIssueSlowCallIsSentAgainBehindItself` is still expected to fail, since its network holds everything back.

## Cost

The proxies' protocol has five new fields. An end sends fragments only if the other has offered to take them, so older programs are not affected, and not mended.

A watch over HTTP cannot move. On a link so narrow that the server's own session used to go into jeopardy, which ended the watch, it should now wait behind the large reads. We did not measure that.

Large batches are copied more often. On one machine with three cores, a flood of large writes made between two thirds and all as many as before, in noisy runs. Over a wide link with a round trip of 100 ms, large writes were
as many, and large reads a fifth fewer. With 400 ms there was no loss.
