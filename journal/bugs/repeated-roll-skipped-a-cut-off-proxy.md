# A repeated `roll` skipped a cut-off proxy

**Found by** an independent test of the operator's tools.

**How it showed.** A roll restarted the replicas and stopped at a proxy that was cut off. Repeated, it exited with 0, and left that proxy on the old release.

**Cause.** Only the replicas' memories have former proxies.

**Fix.** Such a proxy has its turn before the last replica, which then still remembers it. It does not go first, since a new proxy needs one replica that is newer than `b30bd03c`.

**Tests.** `TestARollThatStoppedAtACutOffProxyIncludesItWhenRepeated` and `TestARollTakesACutOffProxyJustBeforeTheMaster`.

**Cost.** A roll that stops there leaves the master for the next.

**What is left.** Every replica can still restart without it: by `roll replicas`, in a roll that was planned before the cut showed, or in a cell of one below version 4. The cell would have to store its proxies' addresses.
