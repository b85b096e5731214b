# A search that begins late probes only four servers

This is open. A fix was made and undone.

**Found by** testing of [the fix for late searches](late-search-had-no-time-for-hung-servers.md).

**How it showed.** Clients were paused for 3 s, and nine of their ten proxies then hung. Of ten in Go, five waited 7.2 s for a write, as did six of ten in Python.

**Cause.** Such a client gives its proxy about 4 s, and then probes its best four servers. If those have hung too, it greets two of them for a second each before it probes any others.

**What was tried.** If none of the four had answered in 0.1 s, it probed up to 16 others at once, in place of the later probes. The slowest client then took 4.3 s.

**Why it was undone.** An independent test stopped the tenth proxy too, for 6.6 s. The probes had ended before it returned, and a search makes no more.
The slowest write waited another 14.5 s in Go and 11.5 s in Python, against 0.6 s without the fix. With the fix undone, Python's took 0.6 s again.
Keeping the later probes as well as the early ones may mend both. There was no time to try that.

**An older case, also open.** The same test cut the clients off for 6.6 s instead. With or without the fix, writes then waited up to 19 s more.
In a run after the fix was undone, two of twenty Python clients lost their sessions, and their writes ended in `UnknownOutcome`.
In the scenario runner, 24 of 50 seeds take over 5 s after a cut of 2.5 s, as do 12 of 50 if the good proxy hangs for that long. After the cut, the slow seeds that were examined had made only their first four probes.

**Tests**, expected to fail: `TestKnownIssueLateSearchAmongManyHungServersTakesOverFiveSeconds` and `TestKnownIssueSearchIsSlowToFindAServerThatReturnsAmongManyHungOnes`.
