# Two ways in which a suspended voter's return could lose a commit

**Found by** wider searches of `model/identity`. Neither was seen on the real programs.

**How it showed, and the causes.**

- A copy of a voter acknowledged a suspended voter's return, which was committed without the copy's own admission. A new master overwrote that admission. The original then counted as sound, with a log that still excused the returned voter, and elected a master with one old disk.
- A suspended voter returned between the announcement of a change and the change, and helped to commit it. A voter and the newcomer held only the announcement, which excused it. They elected a master with the former member and two old disks.

**Fix.** A run that is not sure helps to commit nothing short of its own admission. A master admits no suspended voter between an announcement and its change.

**Tests.** `TestDoubtfulRunHelpsNoCommitThatLacksItsAdmission` and `TestNobodyReturnsBetweenAnAnnouncementAndItsChange`, each with a mutant. The model's controls are `DoubtfulStaysUnadmitted` and `ReturnAfterAnnouncement`.

**Cost.** A return may wait for one more commit.
