# A revert opened a new file that its caller could not read

Found by an independent test of [the check before a list gains members](revert-widened-a-list-too-soon.md). Another client made a file during the revert, under a list that was to get a member back. The caller could not read it, so the check passed it over.

**Fix.** The plan could read every node. So the check fails for any that is now hidden, unless the revert's own writes may have done that (`isHiddenByAnother`). To fail for those too would stop a revert that takes its caller's rights away for a while.

**Test.** `TestARevertOpensNoFileThatItsCallerCannotRead`.

**What is left.** Once the revert has written a list, it cannot tell who has hidden an older file (`TestKnownIssueRevertOpensAnOlderFileThatIsHiddenAfterItHasWrittenAList`). Nor does it see below a directory that it has hidden from itself.
