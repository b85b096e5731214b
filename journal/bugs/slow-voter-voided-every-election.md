# A voter with a slow disk voided every election

Found by an independent test of replicas and disks. One follower of three had syncs of 0.5 s, and the master was killed. A write waited 7.1 s.
If that follower was refilling, no master served for 50 to 100 s. Release 0.8 did the same.

**Cause.** A candidate allowed for its own disk's syncs, and not for its voters'. It began the next term after 25 to 50 ms, or at most eight times that, so the slow vote always came too late.
Only the slow replica itself could win, and not if its log was shorter. A bare majority of five had two more ways to fail, which the deterministic test showed once the first was mended:
a quick voter began the next term in the candidate's place, and the slow disk released its pre-votes to two candidates at one moment, who then split the vote.

**Fix** (`consensus/election.go`, `campaign.go`). While the voters that gave it a pre-vote could still elect it, a candidate neither campaigns again nor gives a pre-vote.
A refusal, or a ping that goes unanswered, ends that at once, and otherwise it ends after 2 s. A disk that has been slow releases its pre-votes to one candidate only. Each of these only withholds or delays a pre-vote, so safety is untouched.

| other option | why not |
|---|---|
| A longer back-off | It would still lose several terms, of a slow sync each. |
| Voters report their sync times | The figure is stale on an idle disk, and every split vote would wait for the slowest. |
| Count late votes during the next pre-vote | It needs no time limit, but raft cannot go back from pre-candidate to candidate. |

**Tests.** `slowvote_test.go`, with three mutants. On the real programs the election now takes 1.3 s, and `bastion put` 4.8 to 5.0 s in all. With no fault that command takes 3.0 s there, since each of its commits waits for the slow disk.

**Cost.** If a request for a vote is lost while pings get through, the next try comes after 2 s.

**What remains.** Beside a refilling voter the election took 2 s, but the first write 40 s, of which that disk took 34 s over its snapshot. Nothing can commit without it: `TestKnownIssueCommitsWaitForAVoterThatIsRefilling`.
The master also stepped down twice in that time, just before and after the snapshot, for about 2.7 s each.
