# An import grew files before it shrank others, and so never fitted a nearly full cell

**Found by** an independent test of the operator's tools in a full cell, on release 0.8.

**How it showed.** `import --overwrite` of a tree that was no larger than the one it replaced was refused at every repeat, and left a mixture. A revert and a mirror's comparison did the same, and are mended in their own planners.

**Cause.** It wrote in the order of paths, and shrank files first only for an importer with a quota of bytes.

**Fix.** Files that shrink go first for every importer, unless they are another's and would take its quota.

**Test.** `TestAnImportWithNoQuotaShrinksFilesBeforeItGrowsOthers`.
