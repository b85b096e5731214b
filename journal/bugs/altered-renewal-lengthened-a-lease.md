# A bit that flipped in a proxy could lengthen a lease

**Found by** [a check of the arguments that no fix is possible](../runs/check-of-what-cannot-be-fixed.md).

**How it showed.** With one field altered before its frame got a checksum, a client believed in a lease of 79 s for one of 12 s, kept a stale absence, or returned a wrong revision.

**Cause.** Only requests and answers had checksums from end to end. A client also took a renewal of any length, for any time up to its last KeepAlive.

**Fix.** The master gives a checksum to each renewal, invalidation and result. A proxy that adds to a renewal carries over any mismatch.
A client in Go or Python drops a frame that fails, and connects again: a refusal would not do, since an `Open` cannot be repeated on its connection.
It also takes a renewal only for a KeepAlive that it sent, and believes in no longer a lease than a cell can grant. Those two hold with earlier servers too, which give no checksum or drop it.

**Test.** `TestAlteredRenewalLengthensNoLease`, `TestAlteredInvalidationLeavesNothingStale`, `TestAlteredResultIsAskedForAgain`, `TestRenewalWithoutAChecksumIsBelievedOnlyWithinReason`, and Python's `test_checksums`.

**Cost.** Five bytes in each such message, a CRC at each end, and a copy of each result's header in the proxy. Its effect on throughput was not measured.

**Not closed.** What a proxy decides for itself, which [the guarantees](../../docs/guarantees.md#a-wrong-state) list. To cover the short answers (absent, unchanged) would take a checksum for each read of a fleet.
