# A revert needed a mirror's record to know its items

**Found by** a reading of [the earlier fix](revert-of-a-promoted-copy-redelivered-an-item.md), and confirmed by the test below.

**How it showed.** A promoted copy's record was deleted. A client who could not read that record's directory reverted the copy, and a consumed item came back.

**Cause.** Only the record's events showed that a mirror had made a file, and "forbidden" was taken for "absent". A number above the cell's revision was also taken for ordinary when the history no longer showed how the file was made.

**Fix.** The event that makes such a file now says `copied by a mirror`, so it is judged by the file's own readers. A file whose making is unknown is skipped up to twice the cell's revision, which is the bound that a record has.

Rejected: skipping every such name below a directory that the caller cannot read. That is most tenants' case, and would skip their own files.

**Test.** `TestARevertBringsBackNoFinishedItemForACallerWhoCannotSeeTheRecord`. None covers the wider bound for a history that has dropped the event.

**Cost.** One test of a suffix for each overwrite. An ordinary file that is older than the history is listed as `skip` for twice as many numbers.

**Left.** Events that release 0.8 recorded have no such detail, so for those files the record is still needed.
