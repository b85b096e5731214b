# Imports did not see each other's notes

**Found by** independent tests of [the fix for runs from another root](import-from-another-root-revived-items.md), which left these open.

**How it showed.** In each case a queue's finished items came back, and every command exited with 0.

1. An administrator's import of `/app` was killed. A tenant that could not read its note imported `/app/q`. The repeat of the first brought back 191 of 200 items.
2. An import was killed before its first item. One of other items to that root took its note and deleted it, so a third was not stopped.
3. An import was held up between its reading of the tree and its note. Another made the same items meanwhile, or was about to. 300 items were served 600 times.

**Cause.**

1. A refusal to read was taken for "no note". We had assumed that a tenant cannot tell an absent file from a forbidden one. But the cell tells anybody that a name is absent.
2. A note that counted no items was the same for every export.
3. A run looked for others only before it had made its own note, so two could each miss the other.

**Fix.** A note counts whether or not it can be read. One that counts no items has the hash of all its export's.
After making its note, a run looks for the others again, so of two that begin together at least one sees the other.
It also follows the subtree's changes from its first reading to its note, which shows a run that has come and gone. If either finds a rival, it deletes its note and fails.

| also considered | why not |
|---|---|
| A note in every directory of items | Each counts toward the quota, and consumers that list a queue would meet it. |
| A note that everybody may read | Few tenants may set an ACL, and it proved needless. |
| The older of two notes wins | The younger's run may be of a release that does not look again. |
| Refuse if the cell no longer has the changes | An import that writes 64 MiB before its note, or changes its tenant's rights, would stop itself. |

**Tests.** `TestATenantsImportStopsAtANoteThatItMayNotRead`, `TestAnImportOfOtherItemsLeavesANoteThatCountsNone`, `TestAnImportWhoseItemsAreAllThereLeavesAnothersNote`,
`TestAnImportGivesWayToANoteThatIsMadeAfterItsPlan` and `TestAnImportThatIsOvertakenBeforeItsNoteStops`.
`TestAnImportTakesTheNoteOfAnEarlierReleaseThatCountsNone` and `TestATenantImportsItemsThatItMayNotRead` hold what worked before.

**Cost.** An import that makes a note reads the subtree once more, without contents. A tenant that may not read all of it makes a few calls for each queue instead.
Two that begin together may both give way. If one is killed just then, its note must be deleted by hand. So must a note that counts none, before a different export is imported there.
The command of an earlier release refuses to go on from such a note.

The check had gaps, which [a later fix](import-missed-a-rival-that-had-just-ended.md) closed.

**Still open.** A run that is killed before its note, or held up before it has asked the cell anything, has left and learned nothing. It cannot be told from a new import.
So it is too if the cell no longer has the changes since that reading, or its tenant may not read them.
A tenant that may not write its root has its note above its first item, where a run for its other queues does not look (`TestKnownIssueImportPassesATenantsNoteThatIsBesideItsItems`).
