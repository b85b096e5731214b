# A client stayed with a proxy whose replies trickled in

## How it showed

Found by the recorded check, in seed 95305 of its extended form. A proxy could send only 1 Mbit/s. One session, with a lease of 30 s and large reads of its own,
waited 8.3 s for a small file, though two other proxies were well. That fault was drawn four times, and broke a promise once.

## Cause

The bytes of a large frame count as an answer for as long as the lease allows, so the client looked for no other server.

## Fix

A client cannot tell whose end of the link is narrow, except by trying. Once a call has waited for 2 s while bytes trickle, it searches for another server, and keeps its connection meanwhile (`session/trickle.go`, and the same in Python).
A move starts every call again, so three things bound it:

- After two searches that did not help, it takes its own link to be the narrow one. It searches no more until no call has waited so for ten minutes.
- A search lasts 1.5 s, since its handshakes may share that link.
- Idle clients stay, and so do those that only watch. A proxy that says that it is busy is allowed 4 s more, as it is for a pong, lest a whole fleet move.

With the real programs and `tc`, one session read four files of 256 KiB and one of 4 kB for 20 s:

| 1 Mbit/s | longest small read, before | after | large reads, before and after | connections, before and after |
|---|---|---|---|---|
| out of its proxy | 8.7 s | 2.0 s | 10, 352 | 1, 2 |
| into the client | 8.7 s | 9.3 s | 10, 10 | 1, 3 |

## Test

`TestClientLeavesAProxyWhoseRepliesTrickle`, `TestClientLeavesOneNarrowProxyAfterAnother` and `test_a_call_that_waits_behind_slow_frames_searches_twice`.
`TestClientWhoseOwnLinkIsNarrowMovesOnlyTwice`, `TestSearchesBesideATrickleAreFewAndShort` and `TestSlowFramesMoveNoClientUnlessACallWaitsLongBehindThem` guard the bounds.
`TestAClientStaysWhileAFrameIsSlowlyOnItsWay` forbade any search. It now allows those two, and still forbids the client to hang up before its lease requires it.

## Cost

On a narrow link of the client's own, the first slow call can take about 4 s longer, and the client connects twice more.
