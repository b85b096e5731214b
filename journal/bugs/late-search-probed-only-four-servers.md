# A search that began late probed only four servers

**Found by** testing of [the fix for late searches](late-search-had-no-time-for-hung-servers.md).

**How it showed.** Clients were paused for 3 s, and nine of their ten proxies then hung. Of ten in Go, five waited 7.2 s for a write, as did six of ten in Python.

**Cause.** Such a client gives its proxy about 4 s, and then probes its best four servers. If those had hung too, it greeted two of them for a second each before it probed any others.

**Fix.** If none of the four has answered in 0.1 s, it probes up to 16 others at once, replicas first. These take the place of the later probes, so a search makes no more than it could before.
The slowest of the same clients then took 4.3 s, in Go and in Python. To probe twenty from the start would have saved 0.1 s, but cost every late search five times the connections.

**Test.** The shared scenario "nor on fifteen", and the three after it.

**Cost.** If none of the four answers in time, as when a round trip takes over 50 ms, the first handshake is 0.1 s later and follows up to 16 more connections.
When all of their proxies are silent, such clients go to the replicas 2 s sooner.
