# Testing the changes to HTTP, the Python client and the runbook

Independent testing of the real programs at `f14897e6`. It found no lost data and no wrong answer.

## What was run

- Five replicas and a proxy served `PUT`, JSON writes, sessions, polls and a counter under a lock, with tickets, at every gateway.
  - Through ten failovers (kill, freeze or SIGTERM of the master, some with a follower) and 11,400 writes, no running gateway failed a request or a poll, and no session expired.
  - Through ten isolations and losses of the majority, with 9,400 writes, none of the 54 writes that got 503 took effect. The counter was exact, and no request but `Poll` and `Acquire` took over 3 s.
    All 25 calls of `Acquire` that were ended said `UNKNOWN_OUTCOME`. Their claims may stay, as the protocol says; each was repeated or released, and none was left at the end.
- One principal flooded a follower with writes from up to 2,000 clients, with and without slowed replicas.
- There were 24 odd HTTP requests, and interruptions of `join` and `elect` with and without a majority.
- The runbook's `is_removed` was run against a real cell, and `restore` was given each kind of plan.
- The Python package's tests pass under 3.12.1. The new and the affected tests of the gateway, the web and the program ran about 170 times under the race detector on overloaded cores, and none failed.

## Finds

1. Under Python 3.12.1, after the main thread has returned, eight waiting resignations take every spare thread. The client then cannot dial, and stays in jeopardy while the cell is well (R28). Four do no harm, nor do eight under 3.11.7.
   [Fixed](../bugs/python-3-12-could-not-dial-or-resign-at-exit.md) by a reserve for dials.
2. `TestAWatchEndsRatherThanFallSilent` now passes even if `watch.next` ignores jeopardy, because the server is cut off as well. It did not before. [The test has been mended](../bugs/gateway-that-was-cut-off-kept-its-callers.md).
3. A replica that is both slow and flooded fails HTTP requests as cut off, though its calls are getting through. The commit before served them within 4 s. The record of that change's cost did not say so, and [now does](../bugs/gateway-that-was-cut-off-kept-its-callers.md).
   A sync that stalls for 4 s fails every request too, even in a cell of one replica, and so would fail a test.

Smaller things:

- A `PUT` over HTTP/1.0 with both a `Content-Length` and chunks is read by its length, and a `Content-Range` in a trailer is ignored. Both requests are malformed, and [a later fix](../bugs/put-over-http-1-0-emptied-the-file.md) refuses both.
- A candidate that never led also [warns that its address may stay](../bugs/join-left-its-address-without-a-word.md).
- By reading, a [restore with a `PLAN`](../bugs/restored-cell-lost-its-plan.md) waits in `each ready` until somebody vouches. The section on restores did not say so, and advised another restore if that step failed. It has been corrected.

## The changed tests

The [test of an interrupted wait](../bugs/test-of-an-interrupted-wait-hung.md) passed over any further `acquire` before the release, without checking that it was the same claim. It now checks. Otherwise it was as strict as before, and it can no longer hang.
The changes to the Python tests' cell and to the runbook's stand-in for `status` weaken nothing. The other commits only add tests.

## Not tried

TLS and gRPC streams under faults, narrow links, a whole replacement typed twice against a real cell, and Python 3.12 releases after 3.12.1.
