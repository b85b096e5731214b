# A purge returned before a slow replica had erased, and counted learners

**Found by** an independent test of the history. The count of learners was its lead, by reading.

**How it showed.** A purge succeeded while a throttled follower, which status showed as well, still had the secret in `history/`.

**Cause.** A peer that had not finished within the call's 2 s counted as one that does not answer. The majority was of all members.

**Fix.** Each peer is first asked for its status, which waits for no disk. One that answers must finish, or the purge is refused and its client asks again. The majority is of the voters that are not suspended. A copy that is under way when a purge arrives is begun again, since nothing erases a draft.

**Tests.** `TestAPurgeWaitsForASlowReplicaThatAnswers`, `TestAPurgeNeedsAMajorityOfTheVoters`.

**Cost.** A replica that answers and cannot erase keeps a purge from returning, until it is mended or stopped.
