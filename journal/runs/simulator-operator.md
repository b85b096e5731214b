# The simulator's careless operator

The simulator had one directory for each name, one cell, and a fixed count of bad disks, so it could not express any of the
mistakes that P13 is about. It now has several processes under one name, addresses that move, a second cell with oracles of its
own, and a count of bad disks that follows the stated assumption. [simulation](../../lab/internal/sim/README.md) describes it.
Seeds are those of the commit that added this file, or of drafts shortly before it.

## Runs

| seeds | result |
|---|---|
| 1 to 600, first draft | 37 failures to recover: the three faults below, and gaps in what the operator did in the calm |
| 1 to 30,000, a later draft | 13 failures: one of P13, which was the oracle's mistake, and 12 to recover |
| 30,001 to 50,000, with the mends | clean |
| 1 to 50,000, with the operator complete | clean: 178 simulated hours, 1.7 million faults and 11.8 million checked answers |
| 1 to 19,500, after the last two faults below were mended, with a fault aimed at each | clean |
| 1 to 8,000, with a handover aimed at lock-delays | clean |

That handover was added because only one seed in a hundred had a lock-delay outlive its master, and a change elsewhere left none among the 300 of `make test`.

A seed took 45 ms of CPU before the change, over the first 1,000, and takes 57 ms now. Both were measured on a busy machine.

## Mutants of the rule "identity"

`go test ./mutants -run SimulatorCatches/identity -seeds=1500` caught all eight.

| mutant | first seed | what was seen |
|---|---|---|
| a vote is sure if its run was ever proven | 86 | two different entries applied at one index |
| an earlier proof of a run serves for a later admission | 155 | the same |
| a member that is added again gets its old id | 1 | an id used twice |
| cells of one name have one id | 15 | a replica with the other cell's id |
| a message from another cell is heeded | 2 | a heartbeat of the other cell answered |
| a disk is believed about how small the cell is | 38 | a master whose disk lacks what was revealed |
| an election needs only the applied membership | 437 | a master without a majority of the new voters |
| a commit needs only the applied membership | 10 | a change applied that most of the new voters lack |

Only the first two and the sixth are caught by the harm that they do. The others are caught at the broken rule, before any harm.

Four more changes were tried by hand, for 600 seeds each. Allowing one more bad disk than the assumption broke P7 at seed 10, so the limit
is reached. Ignoring the addressee's id, and never objecting to a candidate, each left a stray that status did not show (seeds 14 and 13).
A relay that takes no report for foreign survived, since it checks the cell again when it chooses a master.
For the rules L1, L5, C1 to C8, F1 to F5, A1 to A4, Q1, Q2 and rejoin, at least one mutant of each is caught within 300 seeds.

## Faults in the product

[The review of identity](review-identity.md) found these three at the same time, and its mends were kept.

- A copy of the master was never refused or shown. Only a master objected to a second run, and the copy never calls its own name.
- Status explained a failed election by the applied membership alone. With a change pending it waited "for a replica with a longer log" for ever.
- An embedded proxy whose first report came from another cell dropped all its links, or kept that cell's list of members.

Two more came from working out the count of bad disks, not from a seed. Directed tests reproduced both, and both have been mended.

- A master of three is paused while the cell grows to five, and the other two founders are then rolled back. It wakes, and commits with
  "every voter" of its own membership. The check against `--members` guarded elections only.
- A replica is truly vouched for while it is cut off, and a copy of it is started afterwards. Both then counted as sure.

The simulator now aims a fault at each. It catches the mutant that undoes the first mend at seed 64 (two different entries at one index), and the
one that undoes the second at seed 460 (a second master, after which the cell never recovers). My first two versions of the paused master caught nothing in 1,000
seeds. In the first, nothing kept news of the later term from it. In the second, one master after another was paused, and the cell seldom grew.

## Limits that the runs showed

- **Half of an even number of voters may be bad safely, but the cell may then never recover.** That happens if they have lost their data, or if the rest wait for a
  member that was removed and whose disk is bad. A membership that is only in one log counts: three voters, a removal that reaches
  only the master, and one wiped disk are enough. Such seeds end early; they are about 2% of all.
- **Some strays never show in status.** One that is away from its address shows only by campaigning to a replica that can tell. That leaves out a copy
  too old to know today's master, a copy from before the founders met, a removed learner, and a removed replica whose peers have all been replaced. About 4% of seeds
  end with a stray left running, and the cell is well all the same.

## My wrong guesses

- I took it that a member prepared again with `init` could never finish founding. In one seed all five were prepared again in turn, and one of them
  collected every nonce. It founded a cell that nobody else was in, and stayed refused, so it was the oracle that had to change.
- I expected a replica to be useless once its address led elsewhere. It can even stay master, since its followers answer on its own connections, and
  only the proxies cannot reach it. The operator therefore also acts on a member that they call unreachable.
