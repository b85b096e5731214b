# An independent review of former members' disks and of suspension

It compared [the rules for old disks](../old-disks.md) and [suspension](../suspension.md) with `model/identity`, and tried them on the real programs.

## What broke

| finding | seen | fix |
|---|---|---|
| **Two dead voters of five could not be replaced,** if a third had lately been replaced or suspended. Each removal said to replace the other first, even with `--images-destroyed`. The voters from before version 4 never expire, so no wait need have helped. | Real programs, and `TestTwoDeadVotersAreReplacedAfterAnEarlierAbsence` | The word also covers a past that overlaps only through suspended voters. The model's search with a suspension and the word still holds, in 1.3 million states. |
| **A power cut needed a vouch** if a suspended voter answered the new master once, and then died again. Its admission ended its excuse before anything could commit. | `TestSuspendedVoterThatStirsAfterAPowerCutStopsNobody` | It is admitted only once there is a sure majority, or a vouch. The model already allows any delay. |
| An expired log of version 3 took today's date if it applied an old entry as it started, and then elected a master. | `TestReplayDoesNotRenewALogFromBeforeTheRaise` | Only a commit under a live master dates a log. |
| The changelog called an image harmless if its member left after the upgrade, but a change is announced only from version 4. Nor did it say that a vouch for a suspended voter means more. | Reading | Both are corrected. |

## What held

- With one or two dead for 75 s, reboots of others needed no operator: the cell served after 0.6 s. So did a power cut 57 s after two had died.
- Cells of three that `b30bd03c` made, plainly, with `--grow-to 5`, with `--require-proof`, and after a replacement, were upgraded, raised, grown to five and shrunk, beside one writer, with a power cut after each step.
  The file never went back behind its last acknowledged value. They asked for a vouch only where `b30bd03c` would. The one that had replaced a founder needed the word to grow.
- Power cuts just after a founding and a restore, and at every 4 ms of a suspended voter's return or replacement, needed nobody.
- Directories of `b30bd03c` that were twenty days old asked for a vouch, at a second start too. `bastion dev` started on them, with one, three and five replicas.
- Reading found no breach of the four conditions by a poll, a snapshot, a truncation or a witness.

## What remains

- Images from before a change that was not announced are, for a week, just those of a cell after a power cut. To refuse them would make that power cut need an operator.
- After the word, a former member on an empty disk is likewise just a member that lost its disk in a power cut. The refusal now says to stop it for good.
  A word that covered every member's images would do without that, but would ask more of every operator.

## Changed fault tests

- The tests of old disks of a cell that shrank and grew again had moved to version 3, with no successor at 4. `TestGrowthFromThreeNeedsAllThree` now has both, with and without a proven voter.
- `TestDiskOfASoleVoterDoesNotTakeOver` keeps every assertion, but requires proof. A plain cell of one grows only on the word that no such image exists, so the simulator is right not to restore one.
- The three deleted tests were expected to fail, at versions that no longer run. The test of an earlier release's growth keeps its old case, as one that is expected to fail.
- The others change voters by a swap or on the word, and assert what they did. Two sweep a longer time.
