# A stopped import could not pass equal numbers

**Found by** an independent test of the fix by which a parent knows how far its import has got.

**How it showed.** A directory had ordinary nodes such as `data-0000000007` and `index-0000000007`. Its import stopped between two of those, and every later run refused, calling the second finished.

**Cause.** The parent counts a number as passed at the first name that ends in it.

**Fix.** If the parent's last change was the making of a child with that number, later names with the same number may be awaited.
At first any present child with that number was enough. An independent test showed that this brought back a finished `item-N` beside its `meta-N`.

**Test.** `TestAnImportThatStoppedAmongEqualNumbersGoesOn`.

A third test found that a child which a client had made again also counted. Only a copy does now.

**A later fix.** After any other change to the directory's children, the import still refused. Now no transaction ends among equal numbers unless they overfill it
(`TestAnImportOfAUsedQueueWithCompanionsGoesOnAfterAnyTransaction`). And if the source's directory has never lost a child, and just as many lack a copy as are awaited, none was finished here.
It costs a few more transactions.

**Still open.** Where neither helps, the import refuses as before. An item that was finished here, while the source lost one that was awaited, would look the same.
To tell them apart every parent would have to keep a name, in a new cell version, which we did not build.
