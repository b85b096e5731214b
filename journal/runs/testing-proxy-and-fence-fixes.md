# An independent attempt to break five changes to clients, proxies and commands

The commit tested was `7e5a9460`, against `a5f103e9`, which is the last before the five changes (`22d7cf28`, `58fd9cd1`, `9462131b`, `8489d696` and `0817bed0`).
Every server was the real program in its own process. Delay and narrow links came from a forwarder between two network namespaces. Most rows below are one run of each program, on a busy machine.

## Finds

1. **[A masterless stray now leads a new proxy to another cell](../bugs/stray-led-a-proxy-to-another-cell.md)** (`22d7cf28`). The proxy was given three members, of which one was up, and one replica of another cell that was cut off from its peers.
   It joined the other cell in 4 of 4 runs, even one with another name, and a confirmed write went there. Before the change it waited and joined its own, in 4 of 4. Only addresses that have answered are counted, so this is a tie, and in a tie it seeks both cells.
2. **[One tenant's large reads throttle another's writes](../bugs/flood-fills-a-narrow-link.md)** (`0817bed0`). The proxy takes slow replies for a narrow link to the master. With 100 Mbit/s towards the proxy and no limit from it, writes of 50 KB took a median of 6.0 s instead of 0.19 s,
   and that principal's small writes up to 6.9 s. It showed in 7 of 7 pairs of runs with a reader, and not without one. A round trip of 200 or 300 ms alone raised the longest write from about 2 s to over 5 s.
3. **[A large `get` or `put` on the caller's own narrow link now times out](../bugs/client-stays-while-replies-trickle.md)** (`58fd9cd1`). At 350 and 500 kbit/s, 12 of 18 commands failed with default flags, where all 18 had taken 4 to 6 s.
   The two moves cost 5 to 8 s, and not the 4 s that is recorded. They apply to writes too, and each command pays again. Python does the same. `--pin` avoids it.
4. **[An overtaken response over HTTP/1.0 still looks whole](../bugs/overtaken-response-to-head-or-http-1-0-arrived-whole.md)** if its handler declares over 8 MiB and also sets `Transfer-Encoding: chunked`, because the server then drops the length.

## What held

- Status at an empty replica or a new proxy never showed the other cell's master, in 60 calls. Six commands through them did nothing to that cell.
- During a founding, and after a power cut with one disk empty, status still said what each replica waited for. Only the empty replica, asked alone, shows the others as `unverified`.
- `member add` that had begun said that it might take effect, even when its later attempts found no master. A removal that sent nothing said that there was no answer.
  `vouch r1 r2` with r2 down vouches for r1 and reports only "r2: no answer from the cell", which is true but does not mention r1.
- A proxy that ran for only a tenth of the time was no slower than before. A Python client left a narrow server after 2.4 s. No session was lost on any narrow link.
- The guard answered correctly in the other 34 combinations of headers, middleware and protocol.

## The changed tests

| test | as strict as before? |
|---|---|
| `TestOperatorIsNotLedToAnotherCell` | Yes, and it has one more assertion. Its commands would now also stop for want of a master, so only the assertion about the message guards `mayActOn`. |
| `TestEmptyReplicaLeadsNoClientToAnotherCell` | Yes. It waits for the same contact with the other cell. |
| `TestStatusAtAnEmptyReplicaDoesNotShowAnotherCell` | Yes. It reads one status where it polled for a minute, but only once the other cell's master has reported, and it checks the addresses too. |
| `TestStrayDoesNotKeepANewProxyFromItsCell` | It was expected to fail. It has the usual long limit instead of 10 s, and now checks which cell has the write. Its stray's peers are dead, so it cannot see the first find. |
| `TestClientLeavesAProxyWhoseRepliesTrickle` | Yes. It has the same body, and must now pass. |
| `TestAClientStaysWhileAFrameIsSlowlyOnItsWay` | **No.** It forbade any search, and now allows two, which find nothing. That is the intended change, but what it forbade is the third find. |
| `TestKnownIssueSlowCallIsSentAgainBehindItself` | It counts a copy that waits at the proxy too, so it demands more of a future fix. |

No new or changed test was found to depend on timing. Those of the session, the relay and Python use a simulated clock. Under the race detector, beside nine busy loops on three cores, these all passed: the test of `FetchStatus` 150 times,
the command's 40, the guard's 15, the relay's twice, and five tests of real cells 4 times each. `TestOperatorIsNotLedToAnotherCell` still needs one status within 2 s, as it did before.

## Leads not followed

- Eight sessions that share one link of 2 Mbit/s and read large files wait for 20 s or more, and dial over a hundred times, with either program. The new one finished about 15% fewer reads, and once a read had not ended after 45 s.
- A proxy that has joined no cell appears as `adrift` in the status of another cell that has a member's address. No harm was seen.
- A removed member that is left running leads a new proxy to its cell with either program, as the documents allow.
- The window on narrow links was not tried in TLS, with a replica's own proxy, or during a failover.
