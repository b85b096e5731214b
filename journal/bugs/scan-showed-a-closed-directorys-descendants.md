# A scan showed whether a closed directory had children, or grandchildren

**Found by** [an independent review of the feed](../runs/review-of-the-feed.md).

**Cause.** A scan went through the index, and leapt over each hidden stretch that it met. A page could end at a leap, and there was a leap only if there was a stretch.
To make leaps free would leave a page's work unbounded, and an opaque cursor would still show in the number of pages.

**Fix.** A scan finds each directory among its parent's children, and never looks into one that it may not list (`state/feedscan.go`).
The order of nodes and the meaning of a cursor are as they were, so a scan can go on under a master of another release.

**Test.** `TestScanDoesNotShowWhetherAClosedDirectoryHasDescendants`. `TestScansOfRandomTreesDependOnlyOnWhatMayBeListed` compares the ends of pages with and without the hidden nodes, and the nodes with a plain walk.

**Cost.** A look-up for each directory, and one or two searches of the index for each that has children. By calculation a tree of directories with one file each takes about
twice as many pages. A directory that spans pages is gone through a second time, which can add pages with no nodes: a sixth more for files, and half as many again for ZooKeeper's nodes.
