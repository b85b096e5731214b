# An import missed a rival that had just ended

**Found by** an independent test of [the fix that lets imports see each other's notes](imports-did-not-see-each-others-notes.md).

**How it showed.** One import brought `/app`, and another `/app/q`. Both exited with 0, and 100 items were served 200 times.
With relays that held or killed the first just after its note, it showed 8 times in 8.
With no fault and 100,000 other files in `/app`, it showed in 3 pairs of 134. In 34 more, the second had ended while the first still read the tree.

**Cause.** A rival shows either by its note or by its items in the feed, and three spans of time had neither.

1. A run looked for notes at its second reading, but followed the feed only as far as its own note.
2. A repeat that found a note of no items did not follow the feed at all.
3. The feed began at the revision of the first reading, and a reading has the revision at which it ends.

**Fix.** After its second look a run writes its note again, unchanged, and follows the feed up to that write.
A repeat that finds a note of no items does the same, from the revision that made the note. The write is guarded, so no items in that span are an earlier run's under the same note.
A run begins by reading a path that does not exist, which gives it a revision from before its reading of the tree.
If the cell lacks the changes since then, it tries from the tree's revision, and then from the note's.

| also considered | why not |
|---|---|
| Follow up to the revision of the second reading | A feed with nothing to give waits, and the looks at notes above the root come later still. |
| Keep the first revision in the note, for a repeat | It changes the note's text again, and helps only a run that is killed between its note and its check. One killed a moment sooner would fare as now. |

**Tests.** `TestAnImportStopsForARivalThatEndsAfterItsNote`, `TestAnImportStopsForARivalThatEndsWhileItReadsTheTree` and `TestATenantsRepeatStopsForARivalThatPassedItsNote`.
The last was the order of events in `TestKnownIssueImportPassesATenantsNoteThatIsBesideItsItems`, whose rival now comes after the tenant's check.
`TestAnImportIsPlannedAgainIfTheTreeChangesAfterItsNote` holds what worked before.

**Cost.** Each plan takes one more small read, and each import of items one more write. A repeat from a note of no items reads the subtree once more, without contents.

**Still open.** A repeat cannot see items that came and went before the note. No run can see those from before its first request, or changes that the cell no longer has.
A run that gives way deletes its note, so to run it again is a new import, which brings the items back.
