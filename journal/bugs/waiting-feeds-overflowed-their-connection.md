# Waiting feeds overflowed their connection

## How it showed

Found by an independent test of the real programs. A Go client behind 100 Mbit/s had 1,000 feeds of one directory, and one commit wrote 1 MB there.
The client reconnected over 50 times, and after a minute most feeds had not been told.

## Cause

Each waiting feed had a call of its own, outside any window, and each was answered with a copy of the page. Those passed the 96 MiB that a server queues for a client.
It hung up, and the client asked for them all again.

## Fix

In Go and Python, a session's feeds and mirrors that would send the same waiting request share one call. That lasts until the last of them gives up.
A proxy could already answer such a call with a page that it had from just before. But a refusal goes only to the feed for which the call was sent, and the others ask for themselves.
Go decodes the page once, since it does so while renewals wait.

| feeds | before | after |
|---|---|---|
| 1,000 in Go | 250 told in 60 s | all in 0.1 s |
| 3,000 in Go | 105 in 70 s | all in 0.1 s |
| 400 in Python | 159 in 13.5 s | all in 0.7 s |

## Test

`TestFeedsAtOnePlaceShareACallThatOutlastsTheFirst` and those beside it, and Python's `WaitingFeeds`.

## Cost

A feed that shares a call learns of a refusal one round trip later.

## Still open

Feeds of different subtrees, or at different revisions, share nothing. Nor do the calls that a gateway passes on. By reading, hundreds that each have a full page at once can still overflow the queue.
`TestKnownIssueFeedsAtDifferentPlacesCanOverflowTheServersQueue` shows that nothing in the client bounds them. Two designs would, and neither was built:

- With a window for waiting calls, quiet feeds would keep a busy one from its changes for a second at each turn.
- Feeds could wait with `stat_only`, and then fetch contents through the window. Each change would take another round trip, in which it could leave the master's record.
