# A master kept the calls of closed links while they waited for a roster

**Found by** an independent reading of the code. It has been shown only in a test of the core.

**Cause.** A new proxy's reads wait at the master until the log has a roster that allows that proxy. Only the proxy's window bounded them, and a proxy starts each link with an empty window.
So while the log was stalled, each new link added up to four batches, and none was freed. The test's master kept 51 batches for 51 links, of which one was open.

**Fix.** When it holds a batch of calls, the master drops those of closed links, which it would have ignored later. It keeps the oldest, since that dates the wait for which expiries are suspended.

The proxy's own side is bounded, by reading: a link has at most eight batches of calls out, and its queue goes when it is closed.

**Test.** `TestCallsThatWaitForARosterAreNotKeptForEveryClosedLink`.

**Cost.** A pass over the held batches for each batch of calls that is held.
