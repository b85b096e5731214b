# The gateway panicked as it refused a caller that had gone

**Found by** an independent test of the connectors, which saw it once under 2,500 `Follow` streams and kept no stack. The same load showed it again.

**How it showed.** A server logged `http2: panic serving`, and went on.

**Cause.** Connect's `ErrorWriter` has no context, and uses one if a write to a stream fails.

**Fix.** Its writer reports no failure. Nothing was done about one anyway.

**Test.** `TestRefusalOfACallerThatHasGoneDoesNotPanic`.

**Cost.** None.
