# `roll` exited 0 with servers not restarted

**Found by** an independent test of leads in earlier reviews.

**How it showed.** Over replicas of `b30bd03c`, with a command that returns before its restart, all three were down at once. Of three proxies with one advertised address, one was rolled.

**Cause.** Those replicas report no run, so the command was trusted after 2 s. Replicas listed proxies by address.

**Fix.** Nothing is trusted: a restart is a change of run or of release. If an old server's status hides the runs, a new replica is asked itself.
Proxies are listed by address and run, and `roll` refuses those that its command could not tell apart.

**Cost.** `roll` cannot restart a server of `b30bd03c` into the same release. To watch for its absence instead would miss a quick restart, and take a pause for one.

**Tests.** `TestARollSeesARestartOfAServerThatReportsNoRunByItsRelease`, `TestARollRefusesProxiesThatShareAnAddress`, `TestProxiesThatShareAnAddressAreEachListedOnce`.
