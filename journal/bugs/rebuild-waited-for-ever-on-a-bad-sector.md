# A cell of one waited for ever on a bad sector

**Found by** reading the code, in an independent test of the operator's tools.

**How it showed.** A cell of one had a damaged manifest, and reads of some contents failed with EIO. It was told to stop, and kept saying that the disk refused a new store.
Only SIGKILL would have ended that, and lost the only copy of what its memory had.

**Cause.** A rebuild waits for any refusal by the system, so that an operator can mend it. A read from a bad sector of the old store counted as one. So it did for the store that is written for a salvage.

**Fix.** Each follows [the rule of 15 s](bad-sector-is-never-repaired.md) for reads of the old store. The replica then sets aside all that it has, and exits. On the real program that took 36 s. Refused writes are still waited for without end.

**Test.** `TestCellOfOneWithADamagedStoreGivesUpOnABadSector`.

**Cost.** If a passing fault fails such reads for over 15 s, while the store is damaged too and writes succeed, the cell needs a salvage. After 30 s that leaves out those files, whose contents are then only in the old store that is set aside with it. It used to wait for the fault to pass.

**A test of the fix** showed that cost on the real program: reads that failed for 45 s cost 116 files of 240, where the build before lost none. We kept the fix, since that build never ends on a sector that stays bad, and then loses every file.
It also found that with reads that each take a second to fail, giving up took 98 s, so a unit's SIGKILL at 60 s came first. And with corrupt contents, and one read in 20 failing, it had not ended after 120 s: each export is refused for any failed read. None of these was mended.

**Later:** [unread contents](../unread-contents.md) ended most of what this page leaves open, and replaced its tests of that.
