# A repeated `roll` skipped a cut-off proxy

**Found by** an independent test of the operator's tools.

**How it showed.** A roll restarted the replicas and stopped at a proxy that was cut off. Repeated, it exited with 0, and left that proxy on the old release.

**Cause.** Only the replicas' memories have former proxies.

**Fix.** Such a proxy has its turn before the last replica, which then still remembers it.

**Tests.** `TestARollThatStoppedAtACutOffProxyIncludesItWhenRepeated` and `TestARollTakesACutOffProxyJustBeforeTheMaster`.

**Cost.** A roll that stops there leaves the master for the next.

**What is left.** Every replica can still restart without it: by `roll replicas`, in a roll that was planned before the cut showed, or [below version 4](roll-upgraded-a-proxy-before-a-master-that-it-refuses.md). The cell would have to store its proxies' addresses.
