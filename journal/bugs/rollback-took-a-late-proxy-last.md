# A rollback took a proxy that was listed late after the replicas

**Found by** an independent test of the operator's tools, as a lead. It was then repeated on the real programs.

**How it showed.** A second proxy started while `roll proxies replicas` restarted the first. The order was p1, r2, r3, r1, p2. In a rollback that leaves a newer proxy with only older replicas, which the order is meant to prevent.

**Cause.** A late proxy was always added to the end of the plan.

**Fix.** It goes where `proxies` was named or, if that turn has passed, next.

**Test.** `TestAProxyThatIsListedLateKeepsTheOrderOfTheTargets`.

**Cost.** None.
