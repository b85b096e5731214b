# A chroot that was made again kept its old copies

**Found by** an independent test of [the earlier fix](imports-misjudge-what-is-there.md).

**How it showed.** `/app` was imported, deleted in the ZooKeeper, made again, and imported from another address. The command exited 0, and the old nodes stayed.
The same happened if only its children had gone, or if the whole ZooKeeper was imported and every node was new.

**Cause.** With no copied node left, the source looked like a second ZooKeeper. Only the children of ZooKeeper's own root were doubted then.

**Fix.** A copy's origin also has a hash of its path at the source. It is doubted if the source could have lost that path: some node above has had more children than it has (`zkimport/origin.go`).
Copies from other paths are never doubted, so fewer merges are refused than before. To compare times of creation was considered, but servers' clocks differ.

Another independent test found the same for imports of different levels of one tree, which the path's hash mends, and for copies from below cell version 7, which have no origin.
Those get the same rule: below such a copy, any node that the source could have lost is refused. If the chroot itself is new, nothing shows that the old one was a copy; that is a known issue.

**Tests.** `TestACopyFromBeforeTheRiseIsKeptOnlyIfItsSourceCannotHaveDeletedIt`, `TestASecondImportFromAnotherAddressIsRefusedOnlyIfItsSourceMayHaveDeletedTheCopies`, and `TestAChrootThatWasMadeAgainIsKnownAtAnotherAddress` beside a real ZooKeeper.

**Cost.** The same chroot of two ZooKeepers may have to be merged by subtrees, since it cannot be told from one that was made again.
