# Cell version 3 was weaker than under `b30bd03c`

**Found by** an independent [review of sums and polls](../runs/review-of-sums-and-polls.md), by reading.

**How it showed.** In a cell of five, a wrong state and two copies of it halted the two right replicas, and went on serving. A replica that restarted forgot that its state was in doubt. Every upgrade from `b30bd03c` spends an hour at that version, and longer if a replica keeps restarting.

**Cause.** The marks that told of copies and doubts were deleted when sums replaced them, but sums begin at version 4.

**Fix.** Below version 4 the marks are kept again, in the file that `b30bd03c` reads (`node/marks.go`). An outvoted replica still halts there and keeps its data, since `10c139ec` made copies without marking them. The first confirmed save at version 4 clears the marks.
A doubt that `b30bd03c` saved is again a doubt, which audits can end, and no longer a dispute. The alert `BastionOldCellVersion` tells of a cell that stays at version 3.

**Tests.** Those of `b30bd03c` are back: `TestCopiesOfAWrongStateDoNotOutvoteTheRightOnes` and `TestDoubtOutlivesARestart`, each with a mutant, and the rest of `marks_test.go`.

**Cost.** At version 3, a replica that restarts in doubt cannot serve for a tour of the audits. Replicas of `10c139ec` all call themselves copies there, and so weigh as one.
