# Rejoining with an old, damaged or empty disk (P7)

This is the design as it was first built. [Identity](identity.md) has since changed how a replica is proven and how votes and copies are counted,
because a name turned out not to be enough. The confirmation round and the rules on heartbeats and votes still stand.

## The problem

Raft assumes that a disk never forgets. With the library alone, a wiped follower panics on its first heartbeat, the master
goes on counting the copy that it lost, and a replica can vote twice in a term. A rolled-back disk looks just like a good
one, so every restart is suspect.

The design: a restarted replica is *unproven* until three proven others vouch for the term and it has caught up; votes
and acknowledgements count only for a bounded time, which a restarted replica waits out; and restart-rollback quorums
apply when too few are proven. We kept the rule, and changed two of its means.

## Vouching is a commit

A separate exchange of nonces would work. But an entry that the master proposes after meeting the replica, and commits
without it, already shows that a majority of proven others were in the master's term after the restart; and holding that
entry is having caught up. Lease renewals supply such entries, so there is no new message. In the package's simulated
cell (1 ms each way, 2 ms syncs, idle, 500 seeds) a restarted replica was proven after 75 to 84 ms.

## A confirmation round instead of a time bound

The hazard: B votes for a candidate, loses its disk, and is proven again by another master, all before the candidate's
third vote is cast (`TestVoteFromBeforeACrashCannotCompleteAQuorum`).

A time bound closes it, but safety would then rest on every replica using the same bound, across changes of configuration
that a rolled-back disk forgets. An election could never finish on disks slower than the bound, and every start would be
delayed by it. Instead a candidate with enough votes asks the voters whether they still stand, and counts only answers
from the same *boot* (a random number drawn at each start). Then all those votes stood at one moment, and anyone who
restarts later must learn of the term to be proven. It costs one round trip and no sync. The time bound was not built.

Acknowledgements need no bound either. The master forgets a replica's acknowledgements when it meets a new boot, and tells
which of two boots is later by a counter that replies echo. One that is counted before the master hears of the restart is
no worse than a disk lost just after the commit: that replica is one of the bad minority until it holds the entry again.

## Making the library go along

- It never lowers a follower's `Match`, and has no voter whose acknowledgements don't count. Forcing a new term clears
  `Match`, but makes every restart an election. Instead the master edits its own raft configuration, outside the log: the
  unproven voter is removed and added again as a learner, and a stand-in that never answers keeps the quorum's size.
- A heartbeat's commit index rests on `Match`. Clamping it to the log's end stops the panic but is not enough: a
  rolled-back log may hold *other* entries in those places. So it counts only if addressed to this boot.
- The library votes again for the candidate that it has already voted for, so a rolled-back master could lead the same
  term twice. We vote only for terms above our own, which also covers votes that we have forgotten.

## Consequences

- A cell allows for as many bad disks as its largest minority: two of five, one of three, none of one.
- **A new cell needs all its founders for the first election.** A freshly founded disk cannot be told from one rolled
  back to that day.
- A majority that is up may still have to wait: two of five down and a third restarted, or one of three down and another
  restarted. Status names the missing replicas, and an operator can vouch for the disks.
- A replica's raft number is a hash of its name, so an empty disk knows it, and a name may be used again.
- Not covered: a disk rolled back to when the cell had so few members that the bad disks are a majority *of those*, such
  as the founder of a cell that grew from one.

## Can the tests fail?

Each rule was broken in turn, and the package's tests run with `-seeds 200`. Directed tests caught every one.

| broken on purpose | random histories that failed |
|---|---|
| acknowledging before the sync | 200 |
| a restarted replica starts proven | 143 |
| an unproven replica's acknowledgements count | 132 |
| proven without catching up | 128 |
| unproven votes count in full | 8 |
| only one bad disk is allowed for | 0 |
| proven without being vouched for | 0 |
| no confirmation round | 0 |
| an old boot's replies are taken for the new one's | 0 |
| any heartbeat's commit index is believed | 0 |
| voting in the present term | 0 |

Leaving `Match` as it was makes `TestTwoReplicasReturnWithoutDisturbingTheMaster` hang.

At first no test at all caught "proven without catching up", and no random history caught "acknowledgements count": data
is lost only if two more faults follow at the right moment. The cell now checks the steps on the way, that a commit is on
a majority of disks and that a proven replica holds all that was revealed before it started.

That check of copies was itself wrong at first. It looked when an entry was *applied*, and so objected to an entry rightly
committed by three of five just before a sixth voter's promotion was applied. It now looks at the moment of the commit.

## Bugs found

A directed test found that replies waiting for a stuck disk were counted only once for each batch of inputs, so a single
large batch could pass their bound.

The first 5,000 random histories passed, as did a later 2,000. Of 10,000, seven never recovered, for three reasons. Each
now has a test that fails without its fix. (The table above was made before these fixes.)

- **A proof that a crash undid** (two seeds). A lost replica called itself proven before the disk had dropped its mark of
  being lost. After a crash it was lost again, beside a second bad disk, and a cell of three waited for ever. On five it
  would have been a hole in safety, since a lost replica uses up one of the two places that elections allow for.
- **A snapshot never sent** (four seeds). We kept our own note of whether raft was waiting for a snapshot, and it went
  wrong when the log overtook one that was being installed. We now ask raft.
- **The only possible winner never campaigned** (one seed). Every request for a pre-vote put a replica's own campaign off
  a little, and four eager losers did so for ever. It now yields once.

Since then `go test ./internal/core/consensus -seeds 30000` passes. The zeros above say how little that shows about the narrow
cases. For those we have the directed tests, and a Spin model (`model/rejoin.pml`, [since replaced](runs/identity-model.md)) written from the code by
someone who had not written it. It is exhaustive for three replicas over three terms, and for five with two bad disks
over two, and has a counterexample for every row of the table. It has no changes of membership.

The model found no hole, but corrected the hazard that the confirmation round is for. We had thought of B being proven
again by the *old master*. With the round removed, five replicas, one bad disk and two terms, Spin finds nothing in all
298,137 states (`model/check.sh quick rejoin BREAK=NoConfirmation N=5 BAD=1 ENTRIES=1 SOUND_RESTARTS=0`):
the entry that proves B is on every replica that could cast the third vote, and the candidate lacks it.
That is why our first test had to forge the candidate's log. With three terms the hazard is real: B is proven as an
*elector* of a rival in an earlier term, which needs no entry on the third voter
(`TestForgottenVoteCannotUndoAnEarlierTermsCommit`).
