# An import from ZooKeeper that had stopped revived finished items

**Found by** an independent test of the operator's tools.

**How it showed.** The import of a queue was killed. A consumer here finished five items, and the ZooKeeper deleted five that had yet to be copied. The next import exited 0, and the finished ones were back.

**Cause.** The parent kept only a count of the children to come. So each of those that the source lost hid one that had been finished here.

**Fix.** Sequential children come in the order of their numbers, and from cell version 7 the parent keeps the number that its import has reached.
To go by later siblings needs no new field, but a consumer that keeps up leaves none.

**Tests.** `TestAnImportThatStoppedRevivesNoItemThoughItsSourceHasLostOthers`, `TestAParentKnowsHowFarItsImportHasGot`.

**Cost.** Eight bytes in a parent, while its import is unfinished.
