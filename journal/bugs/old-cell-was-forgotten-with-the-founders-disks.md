# An old cell was forgotten with the founders' disks

**Found by** a test of [an earlier fix](old-cell-served-beside-a-restoration-elsewhere.md), and left open then, in the belief that it needed a cell version.

**How it showed.** A cell was restored at new addresses, and each of its disks was replaced in turn. The old cell was started again, and both took writes.

**Cause.** Only `restore` wrote the old addresses. Founders could also differ, since each takes addresses and [ids](unrecorded-restoration-served-beside-a-later.md) from the directories beside its own.

**Fix.** A replica tells each peer that calls it all the addresses and ids that it knows, on the empty message that already shows that the connection works. Each keeps the union in the label `HEARD` (`replica/heard.go`).
No log entry, snapshot or existing file changes, and earlier releases ignore the field.

**Why it halts no sound cell.** The old replica decides, by the rule that it had, from the ids that it is shown. Addresses decide only whom they are shown to.
- News is taken only with this replica's own cell id, and `HEARD` is used only if it has that id. So every id comes from a founder of this very cell, which shows it too.
- A copy has no ancestors, so it has nothing to tell, and calls nobody.
- Added ids go after the first and before the last, which give the incarnation. A cell without a master still calls nobody.

One founder's id can now be shown at another's address. That halts only a cell which the first would have halted on meeting it. No model was made: a halt is a crash.

**Tests.** `TestOldCellHaltsThoughNoDiskThatRestorePreparedIsLeft` and `TestFoundersPoolWhatTheyKnowOfFormerCells`.
Against a wrong halt: `TestNewsOfFormerCellsIsTakenOnlyWithinOneCell`, `TestWhatWasHeardInAnotherCellHaltsNothing` and `TestEmptyListOfFormerAddressesEndsTheCalls`.

**Cost.** One small file, and one message on each connection, only in a restored cell. To end the calls, an operator now empties `FORMER`; to remove it is not enough.

**What is left.** A backup carries none of this, so a later restore finds the addresses only in a directory beside its own, and the added ids not at all.
An address with an added id is still answered only by the founders that had it. A member that runs an earlier release passes nothing on.

**A test of the fix** found that `10c139ec` takes `HEARD` for another program's file, once a replica has gone back to it and its label is damaged. So the file is not written in a cell that release restored
(`TestRestorationOfThePreviousReleaseGetsNoFileThatItWouldNotKnow`). Such a cell has no record of the old addresses, and still calls nobody (`TestKnownIssueOldCellServesBesideARestorationOfThePreviousRelease`).
