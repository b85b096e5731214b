# A proxy gave a plain page to a read that asked for a packed one

**How it showed.** In `call-bench`, Python's `entries` of a quiet directory failed with "changed while it was being listed", and went on failing.

**Cause.** A proxy's content cache held that every caller can take a plain page, and let one displace a packed page of its version. The libraries had since stopped taking plain pages.
That was hidden while only answers to reads with an interest were kept, since the libraries ask for those packed. Once [uncached answers were kept too](../uncached-reads.md), two plain listings by anybody were enough. No release has the bug.

**Fix.** A cached listing is offered only to a read of its own form, and a packed page displaces a plain one.

**Test.** `TestACachedListingIsOfferedOnlyWhereItWillDo`. One of its cases had required the plain page to win.
