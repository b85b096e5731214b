# A declared number of bad disks, and replicas that refill

All of this is in [the model](../model/identity), and has since been built: see [refilling](refilling.md), and [below](#as-built). Files without a directory are in `internal/core/consensus`.

| question | answer |
|---|---|
| May a restart do without silent voters, while they and N bad disks are fewer than a majority? | Yes, but as first stated it loses a commit when the cell shrinks. Two more rules mend that. |
| Can one empty disk of three do without a vouch after a power cut? | Yes, at a price. The price is small with a declared N of 1. |
| How many replicas may drop their state at once? | Nobody need count. A rule on *when* makes such a replica no bad disk at all. |

## Silent voters

After a power cut no run has a proof, so a quorum takes every unsuspended voter. Four sound replicas of five then wait for a person.
The wait is needed only because two of the five may be old disks. `init --bad-disks N` would say that at most N are.

### The rules

For a membership of V voters, let M = V/2 + 1, and S = max(0, M − 1 − N). **With no N declared, S is 0 and nothing changes.**
Do not compute S from the default: four voters allow for two bad disks today, and "the largest minority" would give them an S of 1.

| voters | N | S |
|---|---|---|
| 3 | 1, 0 | 0, 1 |
| 5 | 2, 1 | 0, 1 |
| 7 | 3, 2, 1 | 0, 1, 2 |

N is fixed at founding. S follows the size, so five with N of 1 that shrink to three have an S of 0.
The assumption becomes: at most min(N, the largest minority) present voters are bad, on both sides of a pending change. Empty, damaged, old and copied disks all count.

| | rule | where |
|---|---|---|
| 1 | The quorum of every voter may miss S unsuspended voters. Each membership of a pending change has its own S. A majority must still be sure or doubtful. | `quorum.go`: `quorumOf`, at `count[absent] > 0`. Elections, confirmations, `isHeldByQuorum` and `supportedUntil` all go through it. |
| 2 | Every announced learner must still be heard. | There too. Today its absence goes into the same count, and must be kept apart. |
| 3 | A returning voter still counts only if nobody is missing. | There too: that branch keeps `count[absent] == 0`. |
| 4 | **S is 0 while an announcement of fewer voters stands.** It ends as other announcements do. | A new field of `PeerStamp` and `history`, set in `changeMembers`, and cleared where `joining` is. Today a removal's announcement looks like any stamp. |
| 5 | **A past needs min(N, the largest minority of the next voters) + S + 1 holders of the announcement,** with the S of that past. | `history.go`: `overlapNeeded` takes the past. `past` and `PeerPast` need its number of voters, with the suspended. `announce.go` and `historyAfter` use it. `with` may merge two pasts only if the later needs no fewer holders. |

Expiry, suspension, the witness and vouching stay as they are. A suspended voter does not use up S.
A voter that refuses, is stranded or lags may be counted as silent. So may an anonymous disk, if S has room: the model tries every subset of the answers.
That also means that a candidate may win over a refusal, so it should wait briefly for all. That is safe either way, and helps when the operator's N was too low.

N belongs in the founding record. It is not `limit` (`unstamped.go`), which old cells already carry, and which promised nothing about silence.

**Why it holds.** A commit is on M voters. At most S are unheard and N bad, and S + N < M. So one sound holder is heard, and it refuses a shorter log.

### Where the first statement fails

Both cases shrink five voters to three, with N of 1. The two that leave are former members, so their old disks are free.

- **Without rule 4.** A and B commit the change to ABC, and C has only the announcement. B is silent and A is rolled back. A, C, D and E elect on the announcement.
  The change is on only two present voters, so one silent and one bad hide it.
- **Without rule 5.** C and D hold the announcement of CDE, which is today's overlap of two, and E lags. C is silent and D is rolled back. A, B, D and E elect on the first log.

Rule 5 asks the same as today of a replacement in an odd cell, more of a removal, and less of growth:

| change | today | with N |
|---|---|---|
| 5 to 5 (N of 1), 7 to 7 (N of 2) | 3, 4 | 3, 4 |
| 5 to 3 (N of 1), 7 to 5 (N of 2) | 2, 3 | 3, 4 |
| 3 to 5 (N of 1) | 3 | 2 |

So five shrink to three only while all three keep up. Until that past expires, to replace one of them takes `--images-destroyed`.

Forbidding silence during every announcement would be simpler, but needs the same new field, and would stop a cell that loses power while it replaces a dead machine.

### What status must say

- Always: N, or that it is the default, and what the present voters can take. For example: "allows for 1 bad disk; restarts from a power cut with 1 voter missing".
- That S is 0 for now, while a removal is announced.
- How many disks are known to be bad, and a warning when that reaches N. Beyond N nothing is promised.
- With no master (`explainCensus`): how many more must answer, and of whom. It must not advise a vouch when S covers the silent.
- In a refusal (`overlapError`): the number from rule 5.

### As built

`baddisks.go` has the five rules, and with any declared N also [the rule for empty disks](#an-empty-disk-of-three). So `--bad-disks 1` wins that case back for a cell of three, and the default is as it was.
The searches of declared cells that destroy images now have `-wideword`, as the code does.

- Nobody may be silent before the log's first stamp, since until then changes are not announced.
- A candidate does not wait for a silent voter's possible refusal. That would help only if N was too low, and takes a timer.
- A past keeps its size, and yields to a later one only if that is no smaller. Without that, five that shrink to three forgot at once that they had been five: the old rule kept no past of which the new voters were a subset.
- An empty disk need never be counted as silent: wherever S is above 0, it counts anyway.
- The simulator of whole cells founds no such cell. The storms of `consensus` do.

## An empty disk of three

[Vouching](vouching.md#an-empty-disk) has the cause. Two old disks and a former member's empty one look just like a cell of three after a power cut.
They can exist only because `--images-destroyed` lets a change leave behind a past of which a bare majority stay.
No rule for those three replicas can tell the cases apart. So that change must be refused instead:

- An empty disk counts as a member's: `quorumOf` loses `needed++`.
- The word about *former* members' images covers a past only if fewer than a majority of its voters stay: `electsWithoutFormers` becomes `staying >= M`, with M of the past's whole size.
  Otherwise the change waits for the overlap, or takes the word about every member's images.

The model calls this `-wideword`, and finds it safe with or without a declared N. With the first half alone it loses a commit.

| cell | price |
|---|---|
| The default | To replace one of three, and grow to five before that past expires, needs the wider word or a wait. That asks more of the operator, which is why it was rejected before. |
| N is less than the past's majority, as for three with N of 1 | By rule 5, a majority that stay are overlap enough. So the wider word is needed only if one of them is suspended, and starting it is the other way out. |

**Advice:** build it for pasts whose majority exceeds a declared N, and leave the default alone. That is `-wideword -declared`. `vouch --empty` then stays for the rest.
A cell that has had the old rule may have left such a past behind, so only logs written under the new rule may count an empty disk. A cell founded with N has no others.

## Dropping a state to refill

A follower that needs a snapshot holds two states today. The first plan was that it drops the old one, keeps its term and vote, and counts as a bad disk until it is current.

That is safe only if the drop is charged to the bad disks (`-lostdrops`), and **nobody can know whether there is room**, since an old disk does not show.
In a cell of three, one drop would use the whole allowance. With a single drop that is not charged, a term has two masters (`RefillIsLost`):
a lost run answers every candidate, so the vote that it kept protects nothing.

### The rules

| | rule | where |
|---|---|---|
| 1 | A master allows the drop, by naming an entry that it knows to be committed. The offer may arrive late, and its master may be deposed. | `snapshot.go`: `requestSnapshot` puts the index and term of its last commit in the header. |
| 2 | The follower drops only if the offer's term is not below its own, and **that entry is later than its own last, by term and then index.** It checks in the step that drops, against writes under way too. | A step before `OfferSnapshot`. |
| 3 | It first makes that entry durable as its *floor*, with its term, vote and identity. The floor never falls, and ends when its log reaches it. | The log's `Meta`, which the witness's digest covers. `Disk.lost` must not take a missing store with a floor for a loss. |
| 4 | It votes as usual, but for no log that ends before the floor. So it does not campaign either. It keeps its proof, and after a restart is like any other run. | `campaign.go`: `handleVoteRequest`, for pre-votes too, and `campaign`. |
| 5 | It never answers as lost, or as an unpromoted learner. | `announce.go`: `isUnpromoted`. |
| 6 | It acknowledges only what it holds. It takes any master's snapshot, even from before its floor, since a master that has restarted may have no later one. | `follower.go`, `OfferSnapshot`. The master must forget its `match`. |

**Why no count is needed.** The entry of rule 2 was committed without this follower, so a majority of others hold it, and all before it.
They can drop only for a later commit, which another majority hold. So the last commit is always on a majority that have not dropped, and only a minority can be refilling.
The floor refuses no candidate that ought to win, since every later master has that entry.

Rule 2 alone does not suffice. A log also holds admissions and announcements, which end the say of copies and of former members. So a voter must go on refusing logs that lack them.

Status must say that the replica is refilling, and up to which entry. It is no spare for commits, as a follower that awaits a snapshot is none today. It does not count toward N.
The cost is that its old state is no longer there to salvage.

A replica that drops because its state is *wrong* or damaged has no such entry. It is lost, as today.
If a follower's uncommitted tail is later than any commit that the master knows, rule 2 forbids the drop until the master commits. Should the master need that follower, it must install beside its old state.

## The controls

Each fails, and is in [runs.txt](../model/runs.txt).

| control | what it shows |
|---|---|
| `OneMoreSilent`, `OneMoreBad` | S + N = M loses a commit or gives a term two masters, with five voters and with seven. |
| `SilenceOfLargerSide` | Three voters that borrow the S of five give a term two masters. |
| `JoinersMayBeSilent` | A commit is lost without rule 2 of silence. |
| `SilentWhileShrinking`, `OverlapIgnoresSilence` | The two cases above. Seven with N of 2 fail in both too. |
| `WordCoversBareMajority` | Empty disks that count, beside today's word, lose a commit. |
| `DropsForUncommitted`, `DropsForStaleOffer`, `RefillAcknowledges` | A committed entry is left on less than a majority. |
| `RefillIsLost`, `RefillForgetsTerm` | A term has two masters. |
| `RefillHasNoFloor`, `RestartForgetsFloor` | The refilling voter helps to elect on the first log: with a run that has been superseded, or after a replacement with one old disk and a former member. |

The `reach` runs restart five with one dead and one empty, and seven with one dead and two empty. Without `-declared`, or with two of five dead, nothing commits.

## Wrong guesses

- That former members' silence would get round the rule for empty disks, so that N would need a narrower word. No search that finished found it.
  If all who left are silent they are at most S, and the main argument applies.
- That a returning voter beside a silent one would lose a commit. Nothing was found in 510,296 states with one suspension, or 288,363 with two. Rule 3 stays, as it is today's.
- The first check of copies failed under the true rules. It had blamed a drop for disks that the operator destroyed.
- That the floor mattered only for changes of membership. Its control fails without any.
- Two cold starts of seven passed, and so did their controls: one had a single entry, and the other too few admissions to commit. The one that is kept has a control that fails.

## The searches

[runs.txt](../model/runs.txt) has them all. These are the widest of each kind, and each was searched to its end and found nothing.
Entries are by term, and the election of one further term is always checked.

| cell | bounds | states |
|---|---|---|
| five, N of 1 | entries 2,1 with three admissions | 11,424,988 |
| | three terms | 2,129,881 |
| | a cold start with an empty disk | 972,295 |
| | an election vote by vote | 2,241,118 |
| | witnesses, left behind and stranded | 5,315,194 |
| | two suspensions | 5,558,723 |
| | a suspension and a vouch | 510,296 |
| | a change and a failover | 3,890,735 |
| | two changes, a suspension, and former members on old or empty disks | 3,670,556 |
| | three changes, with old disks but no empty ones | 12,063,744 |
| seven, N of 2 | entries 1,1 with three admissions | 9,120,607 |
| | three terms | 2,879,714 |
| | a cold start, two entries | 1,658,867 |
| | witnesses, left behind and stranded | 1,459,515 |
| | two suspensions and a vouch | 1,143,766 |
| | a change and a failover | 1,573,879 |
| | two changes, with former members | 182,041 |
| three, N of 0 | two changes, down to one voter | 825,825 |
| empty disks with no vouch | three voters, two changes and a suspension | 857,692 |
| | five voters, likewise | 17,602,460 |
| | three voters with N of 1, three changes | 1,085,155 |
| refilling, three voters | two drops, three terms | 1,222,458 |
| | witnesses, left behind and stranded | 3,465,283 |
| | a change and a failover | 3,080,594 |
| refilling, five voters | two drops; and with N of 1 | 1,463,386; 846,378 |
| refilling, seven with N of 2 | three drops | 249,432 |

Random histories of three terms, with changes, suspensions, a vouch, witnesses and drops together, found nothing either: 1,000 of five voters, and 300 of seven. That is a small sample.
Five older searches were run before and after this work, and have the same numbers of states.

**Stopped unfinished,** after one to four minutes of one core, with nothing found: seven with entries 2,1 and two admissions, or with entries 1,1,1; five with entries 2,1 or 3 and any number of admissions;
and three changes of five with empty disks, both with N of 1 and with `-wideword`.

**Not searched:**

- Seven voters with more than one learner, or with an election vote by vote. Nine voters. A change of N.
- The master lease. By argument, an old master's sure majority shares a sound voter with those who are heard, as before.
- A cell that declares N after its founding, and replicas of an earlier release beside one that refills.
- A crash within a drop, which is one step here; a snapshot that resumes; entries taken while a snapshot is on its way.
- Whether refilling ends. The searches check only that the copies for it remain.
- Rule 5 of refilling has no control. It is there because an empty log would otherwise make a voter look like a learner.
