# An independent attack on busy names and the Python client

The subject was `89abfbf`. The review read the master's invalidator, the proxy's listings, both clients' caches, and the Python driver, locks, elections and tooz driver.

## What broke

| | promise | |
|---|---|---|
| Under eventlet, a forked child acknowledged its parent's invalidations. The parent read a stale value 10 times of 10. | R10, R116 | [fixed](../bugs/forked-green-thread-leaves-python-cache-stale.md) |
| The tooz driver joined a group again that had been left, and failed to join one that it had been in. A leader did not stand down, a `stop` left a session open, and a call outlasted its timeout. | R120, R123 | [fixed](../bugs/tooz-joins-the-wrong-groups-again.md) |
| One session's waiting reads put off another's watch for longer than is promised. | R98 | [fixed](../bugs/one-sessions-reads-delay-anothers-watch.md) |
| Python counted leases on a clock that a time daemon can slew by 8%: 11 s in 12, on a simulated kernel. It read only one clock, so a thread that was held could not make it jump. | R106 | fixed with the Go clock, in `667be57` |
| `Client.lock` raised `Unavailable`, which means no effect, while its proxy was frozen. The claim was then granted. | R111 | the same bug as in Go's `Acquire`, and left to be fixed with it |

## What held

**Caches under faults.** Three replicas and two proxies served 14 reading sessions in two Go and two Python processes. A writer slid a window of names through a directory, and wrote its position to a file in
the same commit, at rates that took both names in and out of being busy. Each listing had to be exactly a window, and each answer no older than the last acknowledged write.
After each fault eight watchers, of the file and of the listing, had to reach the last revision. Masters and proxies were killed or frozen, masters handed over, and readers were frozen for 0.3 to 3.5 s.

| directory | seconds | faults | commits | times a name became busy | reads and listings checked | wrong | slowest watcher, after a fault |
|---|---|---|---|---|---|---|---|
| 40 names | 240 | 81 | 5,852 | 125 | 855,070 | 0 | 0.03 s |
| 1,200 long names, nearly a page | 240 | 76 | 5,639 | 118 | 493,498 | 0 | 0.11 s |
| 1,400, two pages; at the lowest priority on busy cores | 150 | 31 | 235 | 14 | 38,748 | 0 | 1.56 s |

The same program reported thousands of wrong answers within 4 s for a Python client that ignores invalidations.

**tooz's locks.** Six processes of three principals took one lock 2,249 times, shared and exclusive, with timeouts that often passed, while each release deleted its file. No two conflicting holders overlapped, and every sequencer was honoured.

**By reading only,** nothing wrong was found in a name's becoming busy or calm, waits that a new master inherits, chains of edits, revalidation, lanes, or Python's guards.

## Not reproduced, or not tried

- A fork during a handshake under eventlet, and a tooz heartbeat whose write times out: the two bugs' pages describe them.
- `Candidate.stop` does not seem to end a wait for its directory or its address to be written, so in an outage `run` may return only when the session expires.
- The [known weaknesses](../busy-names.md#known-weaknesses) of busy names, by which one principal slows another, were not measured.
- gevent, eventlet with TLS, macOS, Windows and a real suspension were not tried.
