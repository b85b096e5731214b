# An ephemeral file in a copy stopped its mirror

**Found by** an independent test of mirrors.

**How it showed.** The copy said `following` with an administrator's ephemeral file in it. When the source deleted its directory, the runner took no more changes, and compared the trees 200 times a second.

**Cause.** The runner took an ephemeral file for absent in the destination, as it rightly does in the source.

**Fix.** Such a file, and the directories above it, are pinned. The runner logs the path, keeps the copy `copying`, and makes every other change. When the file goes it compares again, and the copy is whole.
Comparisons begin a second apart at least.

The runner does not remove the file. Only its owner may (P6), and to evict that session would cost it its locks too.
The test's script waits for `following` while the owner lives, which only such harm could give. A mended copy of it wants the later change in the copy and the state `copying`, then closes the owner, and wants `following` with equal trees.

**Test.** `TestEphemeralFileInTheCopyKeepsItFromBeingWholeAndStopsNothingElse`.

**Cost.** Meanwhile `promote` takes `--partial`.
