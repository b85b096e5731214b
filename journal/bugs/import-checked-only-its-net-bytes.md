# An import's quota was checked only by its net bytes

**Found by** an independent test's lead, which a test against a cell confirmed.

**How it showed.** A tenant at its quota imported six new large files, and six empty ones over large ones. The check passed, and the cell then refused the writes, though the result would have fitted. With a quota that the result did not fit, the check passed too.

**Cause.** The check added up the whole plan. The cell judges each transaction, and they went in the order of their paths.

**Fix.** An importer that has a quota of bytes first shrinks its own files, and the check follows the transactions one by one.

**Test.** `TestAnImportWhoseFilesGrowAndShrinkDoesNotStopHalfwayAtItsQuota`.

**Cost.** Those first transactions go one at a time.
