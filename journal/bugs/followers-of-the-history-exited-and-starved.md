# Followers of the history exited in an outage, and starved one another

**Found by** an independent test of the history.

**How it showed.** `history --follow` exited with 3 in an outage of 15 s. Of 32 followers of one principal at one server, 16 printed nothing, and its `get --at` timed out.

**Cause.** A question was a read, which jeopardy fails. One that waited for events held one of the principal's 16 places, and its asker took that again at once.

**Fix.** A follower's questions wait out jeopardy, as a feed's do. At a proxy, questions that wait have places of their own. One that finds none pauses there, and then asks without waiting.

**Tests.** `TestOnlyAFollowerOfTheHistoryWaitsOutJeopardy`, `TestManyFollowersStarveNeitherOneAnotherNorARead`.

**Cost.** Followers beyond the sixteenth trail by up to 0.75 s more.
