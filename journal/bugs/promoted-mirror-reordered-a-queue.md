# A promoted mirror put new items of a queue first

**Found by** an independent test of mirrors.

**How it showed.** The source's master was the younger, so its revisions were higher. After `promote` a queue gave jobs 4, 5, 1, 2, 3.

**Cause.** `Promote` had nothing like the import's check of sequential names.

**Fix.** It refuses before it fences any runner, and checks again afterwards. A handover usually mends it. None can if the source has been restored, so `--rename-sequential` renames the items as an import does,
oldest first. It does not rename unasked, because the copy cannot tell an item from an ordinary file whose name has one of the source's revisions. `--keep-sequential` is for those.

**Test.** `TestPromotionKeepsAQueueInOrder`.

**Cost.** `promote` reads the copy twice. So `--timeout` now bounds each of its steps, and not the whole.
