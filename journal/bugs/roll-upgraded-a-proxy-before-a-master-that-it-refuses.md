# `roll` upgraded a proxy before a master that it refuses

**Found by** an independent test of [the fix for a repeated roll](repeated-roll-skipped-a-cut-off-proxy.md), which had caused it.

**How it showed.** In an upgrade from `b30bd03c`, a proxy that was cut off had its turn before the master. It then served nobody, and the roll waited out its timeout.

**Cause.** That fix took one new replica to be enough for a new proxy. It is, only for a proxy that was already running.

**Fix.** Below cell version 4, where the master may be of that release, such a proxy goes after the replicas.

**Test.** `TestARollTakesACutOffProxyAfterAMasterThatItWouldRefuse`. Its neighbour had left the version at zero, and now gives 4.

**Cost.** Below version 4, a roll that stops at that proxy leaves it out when repeated, as it did before that fix.
