# An independent review of the Python client

It read `clients/python` beside `internal/core/session` and [the protocol](../../proto/README.md#frames-a-client-that-caches), rule by rule. Everything ran on six cores of a 32-core machine that was
shared with other work, with Python 3.11.

## What broke

| | promise | mend |
|---|---|---|
| A read that was waiting when its session was closed, or ended by the cell, could return an answer that had been voided. | P4 | The cache is emptied, and not replaced, so no generation goes back. |
| With a tooz lock that threads shared, a thread that had lost its grant was told that it owned the lock, and its `release` let go of another thread's grant. | P2, as tooz's users see it | Each grant is kept with the thread that asked for it. |
| `close`, from a signal handler that had interrupted a call of `logging`, could wait for ever. | the guide | It waits at most 10 s for the driver's last step. |

[bugs.md](../bugs.md) has the causes and the tests.

## What held

A temporary program played the cell against the session's core, with random reads, watches, edits of listings, writes, lapses, evictions, cancellations, reconnections, refusals and ends, and with messages
in any order. It checked that every answer was fresh and whole, that every read finished, and that every watch caught up. Before the first mend, 115 of 8,956 seeds had a stale read. After it, none of 7,094 failed in any way.

The 16 tests of `tests/test_client.py` pass against a cell of 7eb1e5a. Lanes, claims, jeopardy, forks and the failure detector were only read, and no other difference from the Go client that matters to safety was found.

## The failure of `TestTortureOfThePythonClient`

[That failure](python.md#failures-of-the-harness) **is still not explained**, since its output is lost. There are two candidates, and both are real.

**Starvation.** The test's command was run 37 times with the client as it was, under the race detector, with several copies on two cores. Seven runs failed, each while about six to nine copies shared the cores.
None failed with three or four copies, and none had a wrong answer.

| runs | reported as | what happened |
|---|---|---|
| 6 | P1, and once P6 too | The final audit, which uses the Go client with a lease of 2 s, fell into jeopardy. It gives up at the first read that fails. |
| 1 | P6 | Three sessions expired before the first fault, in a run that took over three minutes to start its clients. |

Such a machine is outside [what P10 assumes](../../docs/guarantees.md#what-p10-assumes), and the test was not changed. Beware that the first kind reads like lost data, and is not.

**The stale read above.** Torture closes sessions under their readers, so it can reach that bug. A temporary patch logged each time that it did: in none of 13 ordinary runs, in 2 of 25 with sessions of about 1 s in place of 20,
and in none of six runs of a minute with sessions of about 0.4 s. Both times the checker found nothing wrong with the answer. So it could have failed the test, but seldom, and it was not seen to.

## Are the changed fault tests as strict as before?

| change | verdict | what was run |
|---|---|---|
| Torture calls an interface, pauses a process group, and waits for its clients to start (df341b8). | As strict. The Go client gets the same calls from the same draws, and they are recorded as before. | A Go client that keeps its cache after a lapse had 13 violations in `--seed 3 --duration 40s`. The Python processes were seen to be stopped. |
| `test_the_cache_is_never_out_of_date` replaces `TestPythonCacheIsNeverOutOfDate` (2c7056c). | As strict, with the same bursts, failover and pauses. A reader that hangs now fails it only at Go's timeout. | It failed 3 times of 3 for each of four clients: one that ignores invalidations, ignores the clock on a hit, keeps its cache after a lapse, or keeps what is not cacheable. |
| The gRPC examples are given the master's address once at the head of their list, and not twice (2c7056c). | As strict. The second was for the stream of an example that has gone. | Both tests fail if the example never tries its next address. |
| `loseAnswers` lets a client in jeopardy finish a handshake (0e2e448). | Its checks are the same. It cuts less often in jeopardy on a slow machine, as it must. | `TestLoadThroughPauseOfWholeCell` failed 2 times of 2, with the wait and without it, for a client that renumbers its changes only when it reconnects in jeopardy. |
| Fewer of the lab's tests run at once (f30c323). | As strict. No workload, limit or check changed, though tests now starve one another less. | nothing |
| An unused session's limit in the simulator (de67ba8). | Stricter. It could be up to 1 s looser only for a session that opened, or whose master took over, in the last second before the calm. | The liveness seeds from 200002 to about 212322 have 22 such sessions in 21 seeds: 16 limits are 4 to 15 s earlier, and 6 the same. All 21 pass, and 10 fail with a grace period that is 6 s too long. |
| `TestAddressesThatLeadNowhere…` also has handshakes that hang (9a4ef3d). | Stricter. The old case is still there. | With its rule removed, the new case fails and the old one passes. |

## Left

- The driver's thread logs, so a log handler that blocks stops renewals, and calls outlast their timeouts. No answer is wrong. [The guide](../../docs/python.md#threads-signals-and-forks) now says so.
- `load.Start` has no timeout, so a Python that hangs as it starts would hang torture.
- Not reproduced: a tooz `stop` during another thread's replacement of an expired session may leave the new session open. And the driver remembers a group named by `str` apart from the same name in `bytes`.
