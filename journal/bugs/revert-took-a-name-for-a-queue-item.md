# A revert took any name that ends in 20 digits for a queue's item

**Found by** an independent test of the history.

**How it showed.** `tenant-14280218043025212470` was listed as `skip`, kept its bad contents, and the revert exited with 0.

**Cause.** A node does not record that it is sequential. To spare imported items, whose names have another cell's revisions, any number from 2^42 up was taken for one.

**Fix.** A file is sequential if its name has the revision that made it. A name with another number that could be a revision only raises the question, and the history answers it: a `put` at
the file's instance is an ordinary file, and an `import`, or a mirror's record that spans the instance, is an item. An import with items is now always staged, so that it always shows as one.

**Test.** `TestARevertKnowsASequentialFileByHowItWasMade`.

**Cost.** One query for each transaction that made such files. A small import of items gives feeds `ErrMissed`, as a large one does.

**Left.** Such a file that is older than the history, or came by an import or a mirror, is skipped though it may be ordinary. An item of a small import by release 0.8 is taken for ordinary.
Only a flag in each node would end that. It would have to pass through the store, feeds, proxies, exports and mirrors, and old nodes would still lack it.
