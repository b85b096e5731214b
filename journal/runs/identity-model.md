# Modelling admissions together with changes of membership

The model is in [model/identity](../../model/identity), and [model/README.md](../../model/README.md) has its rules, bounds and state counts.
The design that it checks is in [identity](../identity.md). The model was written from a statement of the rules, before their code existed.

## Why a new model

The Spin model `rejoin.pml` checked the rule that admissions replace. It had one process for each member and a fixed membership, so it could
express neither a copy nor a change. Two rough models had since checked naming runs in the log, and quorums in both memberships, but each alone.

We retired `rejoin.pml` and wrote the new model in Go; we did not try to extend the old one. The old model reached only two terms with five
replicas, and the new state adds a second run and a set of admissions for each member. In Go a step can be a whole election, a fault can wait until
the moment when it matters, and the search uses every core: it visits about a million states a second on eight. The cost is about 200 lines of search
that we must trust. The old model's checks of the confirmation round and of late replies survive as the options `-stepwise` and `-late`.
Its check of voting again in the present term does not: that is a habit of the raft library, and a directed test covers it.

## The hole in the rules

As first stated, a commit needed a sure majority, or else an answer from every voter. The second kind was unsafe with one bad disk at a time.
We found this by hand, while choosing bounds, and the model then confirmed it with three voters (`-break NoCommitRound`):

1. A is master of term 1. B and C elect B for term 2, and commit an entry.
2. A copy of C, on an old disk, replies to A. A admits it, and it acknowledges that. Then the copy stops, so C is good again.
3. A replica with an empty disk replies to A as B, and A admits it. Now every voter has answered A, and it commits an entry that term 2 lacks.

The answers never stood at one moment. The repair is that each must echo the master's current round. Three cheaper forms of it are also unsafe:
sparing the runs that are lost, taking a late reply for an echo, and letting a late reply mark a run as lost.

Reading the code afterwards showed no difference in the rules, but one needless wait. A lost run stopped being excused once its own admission was
committed, so a restarted cell could stall until that run had been sent a snapshot. The model found it safe to excuse it until it holds the entry.

## Three violations that were the assumption's fault

Each time, we had let a member count as good too soon. Each is now a weakening that must fail.

| we had supposed that a member is good once | counterexample | weakening |
|---|---|---|
| its only run is proven by its last *committed* admission | A copy is admitted, acknowledges an entry and stops. The admission commits later, and the acknowledgement counts as sure. | `PendingAdmissionIgnored` |
| the same, with pending admissions counted | Of four voters, A, B and copies of C and D elect a master. The copies stop. C, D and copies of A and B elect another in the same term. | `CopysVoteIgnored` |
| that run has also reached the term in which its copy voted | The same, but the run has reached that term by voting for the rival. | `RivalVoteIgnored` |

The last two need exactly half of the voters to be bad. The guarantees allow fewer than half, and the searches with three or five fixed voters, or with
`-minority`, assume neither clause. We had not expected an even number of voters to differ: with rollbacks alone, a member cannot recover without a commit.

The last was found only by random histories, after every exhaustive search had passed. None of those had combined an even membership with an
election taken vote by vote. One now does.

We also asked whether an empty or rolled-back disk under a removed member's name could be left out of the count of bad disks. Neither can
(`RemovedEmptyDisks`, `RemovedRolledBack`): with two more bad disks, it lets a replica that has heard nothing win the old membership by every voter.

## Weakenings that did little or no harm

- **Proof without holding the admission.** No violation in 12.9 million states (three voters; three entries, then one) or 200,000 random histories, on
  an earlier form of the model. A quorum holds the admission and all before it without this run. The rule stays, since P7 promises that a replica catches up.
- **Keeping the match index of a member's earlier run**, and not asking that the new run hold its admission. No violation in 822,723 states; a larger
  search was not finished. Our first form of this weakening did fail, but only because it credited the new run with an entry that nobody had acknowledged.
- **Proof without entering the term** (`ProofInAnyTerm`) breaks the invariant, but its shortest counterexample with five voters is mild: a deposed master
  commits an entry that one later master lacked, and that a still later one has committed anyway.

The first two are not in the model, since a weakening there must fail.

## Checking the checker

- We read a shortest counterexample for about two thirds of the weakenings, to see that it could really happen. That is how the false one above was noticed.
- The model leaves out appends that only hold a run back, and votes that a quorum does not need. With both put back, three voters with two entries and then
  one were still safe: 8,344,000 states in place of 799,257, and 11,125,961 in place of 1,104,335 with a change of membership. This was before the last
  change to the assumption.
- Random histories find `NoCommitRound` within seconds with three voters or five, so they do reach such cases.

## Random histories

These are samples of up to 150 steps, and prove nothing. All had elections vote by vote and late replies, and none found a violation.

| voters + learners | entries in each term | changes | bad at once | histories |
|---|---|---|---|---|
| 5 + 1 | 4, 3, 3 | 2 | up to half | 30,000 |
| 3 + 2 | 4, 4, 4, 3 | 4 | up to half | 20,000 |
| 3 + 2 | 4, 4, 4, 3 | 4 | fewer than half | 20,000 |

Longer runs of the last two, and one of five voters with two learners, were stopped for lack of time with nothing found so far. The run that found
`RivalVoteIgnored` had a limit of 300,000 histories, and was among those not repeated to its end. A search of five voters with an election vote by vote
and one admission was stopped after four minutes.
