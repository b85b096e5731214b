# A damaged disk answered as any former member of its name

**Found by** an independent test of the replicas.

**How it showed.** As with [a wiped former member](emptied-former-member-makes-a-second-master.md), but its machine had been added again, and the new disk was damaged. Two masters took writes.

**Cause.** A directory that had set a cell's data aside counted as a member's, but its id had gone with its log. So it counted under whichever id it was asked for.

**Fix.** The directory's label now states the ids of the cell and the member, and is set aside with the data. A damaged disk is anonymous to whoever asks for another id. Earlier releases ignore that part of the label.

**Tests.** `TestDamagedDiskDoesNotAnswerAsAnEarlierMemberOfItsName`, with a mutant, and `TestOnlyADirectoryThatHadJoinedHasQuarantinedState`.

**Cost.** One more write of the label in a member's life. Data that only an earlier release has run on has no ids, so it counts as an empty disk once it is damaged.
