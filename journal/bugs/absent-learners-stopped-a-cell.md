# Learners that were not up stopped a cell after a power cut

Two faults of the rule for [images from during a growth](image-made-during-a-growth.md). Release 0.8 has neither.

## With no word

Found by an independent test of that rule. Two learners were added to a cell of three, which takes no word, and were not up. One voter died and was suspended. The other two rebooted, and waited for the learners.

**Cause.** Learners counted as announced wherever the voters were too few to overlap them. A suspension can make that so, with no word given and no promotion possible.

| option | result |
|---|---|
| Count them only if their addition follows the last suspension. | No position records the index of the addition, and version 8's format is fixed. |
| Take a later word at once or not at all. | The operator would have to destroy images again once the learners had caught up. |
| The word is an ordinary announcement, which stamps repeat. | Chosen (`consensus/growth.go`). It was first thought to need a new kind of entry. But a stamp can tell that it must repeat one: the voters are too few for the learners named. |

The stamp comes before the entry that adds the learner. A return or a removal has it withdrawn at once. `model/identity -growing` is safe with this, and loses a commit with `StampsWithdrawTheWord`.
A master of release 0.8 withdraws the announcement, and keeps the word as it always did. Images from its term are not covered.

## With the word

Found by the simulator, in 4 seeds of the first 3,000. A sole voter lost power before its store had the second learner's addition. It needed that learner's answer, but called only the members that it had applied.
Now it calls announced learners too, and as master sends them the log (`raftLog.peers`). To call them alone left it elected again and again, with no commit.

**Tests.** `TestPowerCutNeedsNoLearnerThatWasAddedWithNoWord`, `TestWordsAnnouncementOutlastsStampsAndTerms`, with two mutants, and `TestPowerCutJustAfterTheWordNeedsNoVouch`.

**What is left.** After the word, a power cut needs the learners' answers, or a vouch: the voters' disks are just like images from then. `TestKnownIssuePowerCutDuringAGrowthOnTheWordNeedsItsLearners` shows it.
