# A caller used a server that had hung during its roll call

- **Found by** an independent test of [the roll call](../roll-call.md), before any release had it.
- **How it showed.** Two followers of five froze 0.3 s apart. Calls that began in between ended 5.1 to 6.1 s after the second fault, against 1.7 s with 0.8's program (P10).
- **Cause.** A caller kept its first connection while it waited 3.5 s for the first frozen server, and then used it unchecked. Its session took 2 s more to leave that.
- **Fix.** `held.go` probes that server about every second, and once more just before the wait ends. If a probe is unanswered then, the caller greets it again, and another beside it, and uses the old connection only if nobody answers in a second.
  At first it closed that connection, and so lost a server that ran but took no new ones: two of Python's tests showed it.
  To refuse every old answer was simpler, but it adds a handshake *after* the wait, which a caller 0.4 s away cannot afford.
- **Tests.** The scenario "a server that hangs while a new client waits for another is not used", and the three after it.
- **In Java** the same took 5.7 s. After a long census it now asks who still answers before it opens a session, and takes 4.0 s at most (`testServerThatHangsDuringTheCensusIsNotTheFirstAskedForASession`).
- **Cost.** Three or four connections with no handshake, in a login that waits 3.5 s anyway. A caller whose own dialer cannot half close a connection repeats its handshake.
  A server that hangs in the last 0.1 s, or behind a relay that answers probes itself, is still used, as one is that hangs just after any login.
