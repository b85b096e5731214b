# The reading of a busy subtree never ended

**Found by** an independent test of subtrees.

**How it showed.** Eight files that got 100 writes a second of 140 KB were not read in 20 s. A reading of 300,000 files began again for each directory that was closed to it.

**Cause.** A reader took every version of each file, 256 KiB in a round trip, and got no nodes until it had caught up. A closed directory gave `MISSED`, even if it was empty.

**Fix.** Readers and mirrors ask for net changes, in larger pages. A closed directory is then one deletion of a subtree.
An earlier proxy may share a page with an earlier client, which would keep that subtree. So only pages that are not shared have such deletions, and a reading goes over to those after its first `MISSED`.

To leave out contents, and fetch them later, does not converge: a busy file has changed again by the next page.

**Test.** `TestTheReadingOfABusySubtreeEnds`, `TestTheReadingOfASubtreeEndsThoughDirectoriesKeepBeingClosed`, `TestNetChangesLeadToTheTreeThatAScanGives` and `TestNetChangesCatchUpInFewPages`.

**Cost.** A page can be 1.9 MB where it was 512 KiB. A subtree whose net changes exceed a page in every round trip is still not read; that needs several pages in flight. The gateway's callers still get every change.
