# `member replace` of one founder by another only removed a voter

**Found by** an independent test of the operator's commands.

**How it showed.** In a cell that was founded with four and grown to five, it exited 0 and left four.

**Cause.** There a newcomer votes at once, so any voter was taken for the newcomer of a replacement that had been cut short.

**Fix.** A founder never is, and nor is a voter that was added to replace somebody else.

**Test.** `TestFounderReplacesNobodyInACellThatWasFoundedEven`.

**Cost.** None.
