# An independent review of the fixes to membership, identity and the witness

It covered the limit, the witness's mark and stranded starts, durable changes of members, repeatable foundings, moved cells, the id of an empty disk, and `vouch`.

## What broke, and is mended

| what | test |
|---|---|
| A witness was taken for deleted, and kept its proof, when a symbolic link or a bind mount led its path into another folder of the same tmpfs. | `TestWitnessIsNotTakenForDeletedWhenItsPathLeadsElsewhere` |
| A `restore` with a plan left the cell at its backup's version, so that a new member of an older release hung with no reason given. | `TestCellThatIsRestoredWithAPlanShutsOutReleasesThatKnowOfNone` |
| Status asked for a vouch, and did not name a stopped voter whose start would have made that needless. | `TestStatusNamesTheMissingVoterThatWouldSpareAVouch` |
| Status offered only a vouch where half of the disks were old, and the wait was not logged. | `TestSeedsThatNeedAVouch`, `TestDiskOfASoleVoterDoesNotTakeOver` |

No attack gave two masters or lost a write. The first row leaves the proof that the model's two masters need.

## What held

- The reproductions of a failed sync at the start, a deleted witness, an interrupted `init`, a restart after a removal, a moved cell and a regrown cell all pass. The two that grow a cell stop at `member add`, which is now refused.
- On real processes, with the previous release: an empty disk of either release joins a master of the other; two of three serve after going back, and after going forward again; and a cell serves
  with no operator after all its replicas change their `--witness-dir`, lose it, regain it, or have a new tmpfs mounted over it while they run. A new tmpfs while all are stopped needs a vouch, as recorded.
- The simulator now has stranded starts and cells that require proof. Of 8,000 such seeds none broke a rule of safety, and five found the faults in status above.
- By reading only: a crash at any step of `keepInPlace` leaves no proof in a file that the directory does not name.

## The changed tests

| change | verdict |
|---|---|
| Two tests of a shrunken cell's restart vouch, and tests of growth use a plan. | Right: that is the recorded cost. The two tests of `--members` still grow their cells as older releases did. |
| `TestDiskOfASoleVoterDoesNotTakeOver` lost its check of the log. | Weaker. The replica logs its wait again, and the check is back. |
| `TestDamageIsRememberedUntilMended` lost its end. | Weaker: nothing in it showed that the damage is forgotten once mended. It shows that again, by an admission. |
| The mutant of `isSuspect` was pointed at the new text. | As strict. |
| The simulator's old disks bring back their `--members`, and its operator vouches in a small cell. | Stricter, and the old excuse for small pasts is gone. The model's `-stranded` likewise counts no disk as bad for a witness that is left on the same machine. |
| `needsRestore` was widened for seed 200. | One old disk of two voters is half of them, which P13 does not allow for, so no majority is left. But the excuse took in any membership in the log that was short of sound disks. Now it takes exactly half, of voters that need proofs, and a status that names the salvage. It excuses 6 of the first 4,000 seeds. |

## Seeds that failed in the previous release

- 7011719 and 7018220: the oracle was wrong. A session that nobody used had lost its proxy, and so was owed a grace period. Given one, both pass, and the sessions expire at 106 s and 58 s. The oracle now allows for that.
- 7025379: the oracle was wrong. `init` was run again on two members and a removed one, with one list, so they founded another cell. The first cell refused it, and the oracle took its master for the first cell's.
- 7103443: two of four voters had bad disks, and status asked for a vouch that the simulated operator would not give for a disk that had been copied. It is beyond what P13 allows for.

## Left

- Seed 2115 of the simulator fails to recover, before this review's changes as after. One of its two voters has lost its disk, and the address of the other leads to another cell.
  [A later review](review-of-the-reviews.md) found the fault in the simulated operator.
- The simulator never brings a disk back to a witness that it left, and never shrinks a cell by two. The model does both.
- A cell that grew under an earlier release, and is upgraded while one voter short, can regain its size only by going back, or by a restore. The runbook says so.
