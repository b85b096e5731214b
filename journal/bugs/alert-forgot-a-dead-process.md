# An alert forgot a dead process after a day

**Found by** an independent test of the manual, by reading. `promtool` confirmed it.

**How it showed.** `BastionProcessDown` resolved after a day, though the process was still down. Nothing else shows a dead proxy.

**Cause.** The rule knew a target for Bastion's only by its metrics of the last day.

**Fix.** It also knows one by the alert itself, which so lasts until the target answers or is removed.

**Test.** A case of 26 hours in `deploy/alerts_test.yml`.

**Cost.** That file now takes about 9 s.
