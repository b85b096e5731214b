# An outside check of faults in combination

This check was written from the promises, the documents, the public client and `bastion --help`, without reading the server's code. Patches to the server
were copied from the lab's tables of mutants and releases. It concentrated on what is new since `ea71ce9`. **It found no violation.**
Its last run was of `fa62b30`. [The tests' README](../../lab/promises/README.md#faults-in-combination) describes the faults and the clients. This repeats it, in under three minutes:

```sh
cd lab && go test -count=1 -v ./promises -run CombinedFaults -combined.cells 2 -combined.rounds 2 -combined.hold 6s
```

## What is promised, and the verdicts

A star marks what is new since `ea71ce9`. P10, P11 and the grace period of a session behind a lost proxy were left for later.

| source | promise | how it was checked | verdict |
|---|---|---|---|
| P1 | An acknowledged write outlives crashes and failovers. | Ledgers, which are read back from each replica as master. | held |
| P2 | No two sessions hold a lock in conflicting modes. | The times of grants, what holders believe, and the order of guarded writes. | held |
| P3 | Sequencers rise, and stale ones are refused. | Every grant, check and guarded write. | held |
| P4 | Operations are linearizable, cached or not. | Porcupine with long leases; the witnesses' rules with both lengths. | held |
| P5 | An unconfirmed cache is not served. | Readers that are cut off. | held |
| P6 | A session keeps what it has for its lease, and through failovers. | With short leases nothing ends early. With long ones no session ends. | held |
| P7 | A replica with an old or empty disk catches up first. | A forgetful majority must acknowledge nothing, with one bad disk or two. | held |
| P8 | A change happens at most once, and its result is true. | Commits with lost answers, PUTs over HTTP, and tickets that are sent three times. | held |
| P9 | A watcher ends at the latest state. | Writers wait for every watcher. | held |
| P12* | A cell is upgraded one replica at a time, with every other promise kept. | All of the above in cells of two releases. No replica may halt or set data aside. | held |
| versions.md* | A replica can be put back until the version is raised. The old program then harms nothing, and the new one goes on from its disk. | Random downgrades, and one that races `raise-version`. Disks are also rolled back across the raise. | held |
| P13* | A removed replica or a copied directory makes no second master, and loses no write. | Of two sides, each with two members and one namesake, at most one acknowledges a write. | held |
| runbook.md* | A disk is replaced by starting on an empty one. A new replica may take a removed one's name. A restart of all five needs no operator. | After each episode all five must be proven, without `vouch`. | held |
| README.md, recipes.md* | The context of `election.Lead` ends before a successor begins, even across a freeze. `Lead` outlasts an expired session. | Candidates that are frozen and killed. `Lead` may never return an error. | held |
| recipes.md | `election.Current` is never stale. A guard admits no earlier holder after a later one. | An onlooker, and a server behind `fence.Durable`. | held |
| cli.md* | A job, with all its descendants, is stopped or killed before its lock moves, and the lock is held until the last has ended. | Jobs with a daemon write to one pipe, while `bastion lock` is frozen or killed. | held |
| guarantees.md, runbook.md* | A stray replica says why it is refused. A second `init`, or a disk from a cell of one, does not take over. | The directed tests in `lab/promises`, run once and without load. | held |

These are promised too, but were **not checked here**:

- Replicas, proxies and clients keep to their own cell, and `Redial` and `Lead` fail in another.
- A restored cell waits out old leases. Salvage keeps what the runbook says that it does.
- A disk with flipped bits or a torn log is repaired. The disks here were only empty or old.
- Replicas whose states differ halt, or are in doubt, as versions.md says. Programs with no version in common refuse each other.
- The kernel kills a job whose guardian is frozen. Signals reach a job, and set-uid programs gain nothing.
- An overtaken request is never acknowledged. Groups, DNS, settings and the preconditions of HTTP behave as described.
- Writes are synced, which killing a process cannot show. Clocks may drift by 1%. All of the above holds in TLS.

## What was run

All ran on one machine of 32 cores, whose load average was 30 to 70 from other work. A round is five episodes, and each cell has one more for `raise-version`.

| run | cells | rounds each | result |
|---|---|---|---|
| The command above, three times. The first time, transient faults did not yet spoil a second disk. | 12 | 2 | passed |
| Short leases | 2 | 3 | passed |
| Long leases | 1 | 5 | passed |
| The form in `make test`: twice while it was being written, once on two cores, and once with the race detector in servers and clients | 8 | 1 | passed |
| Short leases, as an ordinary user, with no upgrade | 1 | 1 | passed |

A round has about 50 faults and steps of the operator.

## The check can fail

| program | what the check said |
|---|---|
| `ea71ce9`, with its own client and a copied directory | Both sides of the partition acknowledged a write, in the first episode. |
| `ea71ce9`, with a member replaced under its name | The same. |
| A restarted replica starts proven. | A forgetful majority acknowledged a write. |
| Unproven votes count in full. | The same, after the whole cell restarted. |
| A leader's function is given its caller's context. | A leader's context was live after its successor had begun. |
| `bastion lock` stops only the guardian's own children. | A job wrote after the next had. |
| A vote is sure if its run was ever proven. | **Missed**, in one run. The directed test on real processes misses it too. |
| A member that is added again gets its old id. | **Missed**, in two runs. |

The mutants' table names a test in `internal/core/consensus` for each of the last two. `TestJudgesOfLeadersCatchDoctoredRecords` and `TestEveryRuleCatchesItsLie` give the judges doctored records.

## Mistakes in the check itself

- The first "next release" hashed one more number at the old cell version too. The upgraded replica halted within a second and kept its data, as versions.md says that it should.
- `raise-version` was first run by the old program, without a number. That exits 0 and leaves the version as it is, so the check waited in vain.
- At first hardly a session expired, since each failover starts a new grace period. Some episodes are now followed by a quiet spell.
- The job's daemon was at first the guardian's own child by the time of a freeze, so the mutant that stops only those passed. It is now a grandchild.
- With partitions held for 3 s, and a copy given no time to be admitted, `ea71ce9` showed no second master in its one try at each scenario. It failed only by never
  recovering. The copy now gets time, and the longer form holds partitions for 6 s. The form in `make test` still holds them for 3 s, and is the weaker for it.

## Beyond what is promised

A replacement here removes first, so the cell has had a membership of four voters. By [P13's assumptions](../../docs/guarantees.md#what-p13-assumes) it then
allows only one bad disk among those four, yet later episodes spoil two. No run showed any harm from that.
