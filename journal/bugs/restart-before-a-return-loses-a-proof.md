# A returning voter that restarts loses its proof (open)

**Found by** the simulator, in seed 173100357 at `79287226`.

**How it showed.** A suspended voter answered again, and its return was committed at index 157. It was still at 116, awaiting a snapshot, when its process restarted and another voter was lost. The two that were left asked for a vouch.

**Cause.** The return names a run that has ended, and the witness has only that run's earlier proof. The simulator's check is within P10, and is unchanged.

**Not built.** To delay the return until the voter has caught up would, by reasoning, stop the cell when another voter is lost meanwhile, with no restart at all (`TestVoterThatReturnsBehindCountsOnceItHasCaughtUp`). A witness that names its runs needs a new format and a model.

**Test.** `TestKnownIssueVoterThatRestartsBeforeItHearsOfItsReturnLosesItsProof`.
