# An alert blamed replicas that had been removed

**Found by** an independent test of the operator's tools, as a lead. It was then repeated on the real programs.

**How it showed.** Two of five were removed while a proxy was cut off. In a real Prometheus, `BastionReplicaOut` stayed pending for both until the proxy's network was mended.

**Cause.** The proxy still listed them, as unreachable. Its word was overruled only by a process that saw them in another state, and no other listed them at all.

**Fix.** While any process knows of a master, one that does not is no witness that a replica is unreachable. `BastionNotReady` names that process.

`BastionProcessDown` still fires for a removed replica that Prometheus is told to scrape. [That is meant](alert-forgot-a-dead-process.md), and the runbook now says to change the target.

**Test.** The case of a proxy that is cut off, in `deploy/alerts_test.yml`.

**Cost.** None.
