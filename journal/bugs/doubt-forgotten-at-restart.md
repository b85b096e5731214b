# A restart ended a doubt, and backups ignored one

## How it showed

Found by an independent review.

With two of five down, an audit outnumbered a replica whose state was wrong. After a restart it served that state. Without one,
7 of 12 backups were taken from it, and passed `bastion verify`. Status counted it as spare.

## Cause

A doubt was kept only in memory, and only the master's code asked about it. It was also dropped when 64 newer doubts had come, and
was ended by later audits in which any one replica agreed, even a copy of the same state.

## Fix

The newest doubt is saved in `MARKS`, ahead of the store's next save. One whose digests are gone, through a restart or for want of room, ends only when later
audits have confirmed the whole state, or with a snapshot. A replica that is in doubt or has halted refuses to give a backup, and the command tries
the others. A salvage of its directory says `SUSPECT`. Its replies to heartbeats say that it is in doubt, so the master does not count it as spare, and hands over to it last.

An independent review then found three gaps:

- A backup or snapshot was checked only as it began, so a state that was found wrong meanwhile was still delivered whole, and its copy knew of no doubt.
  The sender now checks again after the last record, and leaves the stream without its end.
- A tour of the sessions was judged by counting them. If most of those that had been audited then ended, a doubt ended before any audit had returned to the wrong one.
  A tour now ends only where no older session is left.
- A right replica is in doubt from a wrong one's digest until the next right one's. That was saved at once, but its end only with the next save of the store,
  so beside a wrong replica that could not be outvoted the disk said "in doubt" for a fifth of the time. The end is now saved at once too.

## Test

`TestDoubtOutlivesARestart`, `TestStateInDoubtIsNotBackedUp`, `TestDoubtOutlastsItsDigests`,
`TestStateThatIsFoundWrongWhileItIsSentIsCutShort`, `TestTourOfTheSessionsEndsOnlyAtTheOldest`, `TestPassingDoubtLeavesTheDiskAtOnce`.

## Cost

A replica that is restarted while in doubt cannot serve for a tour of the audits, 10 to 20 minutes at full size, even if its state is right. Replies to heartbeats
have a new field, which earlier releases ignore.
