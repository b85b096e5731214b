# An import that was refused had removed another

**Found by** an independent test of the operator's tools.

**How it showed.** An administrator's import was refused for want of `--overwrite`, with "nothing was imported", and a tenant's running import then failed. A tenant's merge also wrote 300 files before it met another's unfinished import.

**Cause.** `Import` removed what was in its way before it planned. A tenant cannot list others' imports, and no rehearsal touched their paths.

**Fix.** It first plans as if those were gone. The cell refuses steps in a staged subtree, so they are rehearsed at other names beside it. A tenant's import of several transactions also has the cell check each new name in a directory that exists.
An import that fails after it has removed another says so.

**Tests.** `TestARefusedImportRemovesNoOther`, `TestAMergeDoesNotBeginIfAnothersImportIsInItsWay`.

**Cost.** A second plan, if an import is in the way. One refused transaction for each 127 new names of a tenant's merge.

**Left.** The cell does not say how much of a quota a staged subtree takes. So the first plan counts only the tenant's files in the destination, and the second may still refuse for quota, after the tenant's own unfinished import has gone.
