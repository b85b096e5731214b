# A revert opened nodes that it did not restore

**Found by** an independent test of the history.

**How it showed.** After `rm -r /hr`, a revert of `/hr/layoffs/carol` made both closed directories again with the root's ACL, and named neither. A stranger listed them.
And a revert of `/` gave a dropped member his place in a list again, by which he read a queue's item from after he was dropped.

**Cause.** The plan weighed only the nodes that it restored. It made the parents as `mkdir -p` does, and never compared the files that it skips with the lists.

**Fix.** Missing parents are part of the plan, with their ACLs from the history. A list that may read a skipped file, or a new directory that stays for one, gets no members back, and is named as skipped. Such a file that appears after the plan fails the revert.

Not chosen for lists: a refusal, since a live cell nearly always has a newer ephemeral file, and a revert of `/` would seldom work. Nor closing the skipped files, which shuts out their present readers.

**Tests.** `TestARevertMakesMissingParentsAsTheyWere`, `TestARevertOpensNoFileThatItSkips`.

**Cost.** A caller who may not read a missing parent as it was is refused. Such a list takes a revert of its own.

**Left.** A file that is made while the revert writes is not weighed. A directory that gets its old readers back shows them the names of the skipped files (`TestKnownIssueARevertShowsTheNameOfAFileThatItSkips`).
If a client's revert of several transactions stops, a parent whose old ACL shuts that client out keeps its own parent's writers, since a repeat finds it there.
