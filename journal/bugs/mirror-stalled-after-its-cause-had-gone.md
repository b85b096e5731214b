# A mirror stalled in a busy or once full destination, and a runner outlived a promotion

**Found by** an independent test of mirrors.

| how it showed | cause | fix | test |
|---|---|---|---|
| A copy of 120,000 files stayed `copying` in a destination that took 7.8 MB/s elsewhere. | The runner followed the destination's feed only after comparing, when that had moved on. It then dropped its last batch. | It follows that feed from the start, whether or not it has time to look. A comparison commits all its work. | `TestCopysFeedKeepsUpWhileNobodyTakesFromIt` |
| The source passed the runner's quota for a second, and the copy never changed again. | It repeated the refused revisions, and never came to the deletions. | If the source fits by now, it compares: deletions first, then files that shrink. It waits out a quota of writes in place. | `TestMirrorPassesOverAStateForWhichThereWasNoRoom` |
| With the source down, a runner did not exit at a promotion, and a new one exited at once. | It dialled the source before it read the record. | It reads the record each second, whatever else it does, and waits for a silent source from the start. | `TestRunnerEndsAtAPromotionThoughItsSourceIsDown` |

To compare after every refusal would be simpler. But a copy that is merely behind would then be `copying` for as long as the destination is full, and could not be promoted.

Our first rule compared once the source had fewer nodes *or* bytes than the refused state. The next independent test deleted a few small files from a source that was twice the quota, and the last whole copy was spoiled.
The runner now reads its quota. A third test showed that a stalled runner compared all the same once the feed had moved on, and that in a full cell one more node than the copy had kept it stalled for good.
So a source that passes the quota is never compared, and in a full cell nodes and bytes are weighed together against the copy's (`TestMirrorKeepsItsWholeCopyWhileTheSourceCannotFit`, `TestSourceFitsInAFullCellIfItWeighsNoMoreThanTheCopy`).
A runner cannot read a cell's room. So if it is the cell that is full, and the feed moves on, it still compares, and the copy is `copying` until there is room. Conversely, a fourth test found it stalled with 400 KB to spare, once the source weighed a byte more than the copy. To end both, the cell must say how much room it has.

**Cost.** One small read a second by each runner. While the destination is full, each try also reads the source's tree. A mistyped `--from` is now a warning for each try, and not an exit.
