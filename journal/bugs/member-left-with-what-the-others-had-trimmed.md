# A member left with what the others had trimmed

**Found by** a reading of [the fix for member changes](member-changes-lost-the-history.md).

**How it showed.** The members that stayed had trimmed events for a full or slow disk, and had room again. The only one that still had them was removed before they asked it, and the events became a gap.

**Cause.** A replica said that it needed a peer only for holes. Files with trims are asked for ever more seldom, up to once an hour.

**Fix.** A replica remembers which peers have said that they have no whole copy of each such file, and needs all the others while it has room. A removal's question has it ask again within ten seconds, and wait for a narrow link. That wait ends if there is a purge to obey, or the history fills.

Rejected: counting this as `copying the history`. A slow disk trims all the time, and that state holds up a removal even when another member has everything.

**Tests.** `TestAMemberIsNeededUntilTheOthersHaveTakenBackWhatTheyTrimmed`, `TestAMemberThatHasTrimmedAsMuchIsNotNeeded`.

**Cost.** If every member that stays has such a file, and has never asked a dead member about it, that one's removal waits for a minute.

**Left.** A replica whose history is over five eighths full takes nothing back, and waits for nobody. Nor is a file that the leaver has trimmed too, but less, joined with the others'.
