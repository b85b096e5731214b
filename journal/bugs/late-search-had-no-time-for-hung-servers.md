# A search that began late had no time for hung servers

**Found by** the recorded check of clients' requests.

**How it showed.** Three proxies hung. Clients whose own timers had just been late waited 6.1 s for a call, and others 2.3 s.

**Cause.** Such a client gives its proxy about 4 s. Each further hung server then took one more.

**Fix.** A search that was put off by over a second first [probes](many-hung-servers-were-greeted-in-turn.md) its best four servers, and 0.1 s later greets one that runs. That is so in Go and Python.
To search sooner would have sent a busy proxy's clients elsewhere.

**Test.** The shared scenario "a search that begins late spends no turn on three hung servers".

**Cost.** Four connections and 0.1 s in such a search, but no more handshakes. Where probes do not work, or a round trip takes over 50 ms, the first handshake is as blind as before.
