# A burst of writes hid a rollback

**Found by** an independent test of leads in earlier reviews.

**How it showed.** Pipelined ZooKeeper writes put the revisions 50 s ahead of the clock. All disks were then rolled back, and a running client read a value that it had overwritten.

**Cause.** A new master skips to the revision that stands for the time of day, at 65,536 a second. The lost past reached beyond that, so it lay in no gap.

**Fix.** A master proposes nothing while its revisions are over 250 ms ahead of its monotonic clock. Quiet time counts in its favour, so only a term's average is bounded.
A finer tick would cost no speed, but an incarnation has 47 bits for time: four times as many would end in 2041, and a faster machine would bring the bug back.

**Cost.** A cell that has just elected a master makes at most 65,536 changes a second. The peak that was measured before, about 104,000, now needs quiet time first.

**Test.** `TestRevisionsDoNotRunAheadOfTheClock`.
