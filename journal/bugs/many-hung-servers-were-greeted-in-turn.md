# Many hung servers were greeted in turn

**Found by** independent tests and the recorded check. It was [left open](clients-were-slow-to-pass-hung-servers.md).

**How it showed.** With more than four hung servers a client took over 5 s to find one that ran. A lease of 3 s ran out first.

**Cause.** Handshakes begin a second or more apart, since a faster pace crushes servers that are only starved. The client had no cheaper way to tell which servers run.

**Fix.** As it begins its third handshake, a client in Go or Python *probes* up to 16 other servers, replicas first. It connects, and closes its own half.
A server of any release then closes the other half, and a hung one does not. Those that did are greeted first. The pace of handshakes is unchanged.
It probes once until it has been served, and not at all if it knows only five servers.

With the real programs, nine of ten proxies were stopped. Of 20 new clients of each kind, in TLS and in the clear, the slowest took 4.1 s in Go and in Python, and 17.8 s with `fc763e37`.

**Test.** The shared scenarios "many hung proxies do not hold a session that can reach no replica", the three after it, and "it passes five, and a proxy with no master, within that lease".
`TestProbesFindTheOneServerThatRuns` and its twin in Python use real sockets. Seed 620003 of the recorded check was not run again.

**Cost.** Up to 16 more connections for each client, each for a second or two, when three servers in a row are silent.

**Still open.** A relay may close a probe's connection itself, an application's connections may have no half to close, and only 19 servers are covered.
The client is then as slow as before (`TestKnownIssueManyHungServersBehindRelaysHoldASessionForOverFiveSeconds`).
