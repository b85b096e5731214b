# A tree could lack a node and not say so

**Found by** an independent test of subtrees, and a reading of the design.

**How it showed.** After an ACL was set, `ReadTree` lacked a file with `Unreadable` 0, on which `export` relies. Mirrors, Python and the gateway never said that anything was missing.

**Cause.** The count was the sum of those of pages of different revisions, and no change corrected it.

**Fix.** Pages name the unreadable paths, and changes say when one comes or goes, so a client keeps a set. Differences of a count would not do, since a change may be to a node that the scan has yet to reach. The names are in directories that the caller may list.

**Test.** `TestTreesAndMirrorsCountWhatIsUnreadableAtTheirRevision`, `TestATreeLacksAndCountsWhatHasJustBecomeUnreadable`, and Python's `test_trees_and_mirrors_count_what_they_lack`.

**Cost.** A field that older programs ignore, and at most one more ACL name in each guard of the record of changes.
