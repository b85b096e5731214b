# A proxy's first client was not renewed while the log was stalled

**Found by** reading the design of [wide invalidations](../wide.md).

**Cause.** The master held a KeepAlive until the log had a roster with its proxy (F6), since a renewal extends a cache lease of which the next master would not know.

**Fix.** After 250 ms it answers without the roster, and the renewal carries a summary, which voids the whole cache. The proxy's reads still wait, so nothing is cached under that lease.
Clients of every release already heed a summary. They would refuse a renewal with no cache lease.

**Test.** `TestNewProxysClientIsRenewedWithoutItsCacheWhileTheLogIsStalled`. `model/wide.pml` has the rule, and `BareUnlisted` is its control.

**Cost.** Those clients revalidate their caches once the log moves.
