# An import over another's files stopped halfway, at its quota

**Found by** an independent test of the operator's tools.

**How it showed.** `import --overwrite` replaced 500 files of 1,000, though it promises to check the quota first.

**Cause.** The plan counted only their growth, but a write moves the whole file to its writer's account.

**Fix.** It counts each file that another wrote last, as the cell does. At first it left out those that shrink, but a test of the fix found that they move too while there is room (`TestShrunkenFilesOfAnothersTakeTheRoomOfLaterOnes`).

**Test.** `TestAnImportOverAnothersFilesNeedsRoomForThem`.
