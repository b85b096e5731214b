# An independent review of the bounds

The aim was to break P11. The tool is [`lab/hostile`](../../lab/hostile/doc.go): one tenant builds the largest of everything and runs 20 floods at every
server, and then its sessions close, are evicted, lose their rights and die. Two sessions of another principal make every kind of call meanwhile.

**Every run was on a 32-core machine shared with other work, at a load average of 50 to 175.** A server often got half of a core, and the attacker
ran on the same cores. So the test sets `--election-timeout` to 2 s, and small differences in speed mean nothing.

## What broke, and was mended

| what happened | why | the mend | test |
|---|---|---|---|
| One client took 5.5 times the cell's cap, and could have gone on until the disks were full. | It made an ephemeral file from the reserve, and then in one change deleted that and wrote an ordinary file. That added nothing, and left it free to borrow again. | What is freed makes up only for nodes with as much right to the reserve. | `TestReserveCannotBeTradedForOrdinaryFiles` |
| A tenant that filled the cap left the bystander unable to write any new file, or to make a new lock. | Nobody had a share of the cap. The reserve for empty files held back only the principal with most nodes, who may be the honest one. | Each principal has a share of the reserve. | `TestPrincipalThatFillsTheCellLeavesOthersAShare` |
| Sessions could take 2 GiB at a replica of any size, and its disk too. | The pool was a constant. | It is at most a quarter of the memory and a sixth of the disk. | `TestSessionMemorySuitsTheReplicas` |
| A flood of small requests left the bystander 2 to 6% of its speed. | A proxy held a flood back only if the bystander was at that proxy. The others filled the master's queue. | The master tells every proxy when several principals are calling. | `TestLittleOfAFloodIsSentAheadOfAPrincipalAtAnotherProxy` |
| The same, by listings and inspections, or by frames that are only refused. | Work in one turn of the master was bounded, but not the number of turns. Reading frames was shared only among those with large ones. | A quarter of the time for each principal, while others are calling. | `TestDearWorkIsPacedOnlyWhileOthersAreCalling`, `TestAGroupHasOnlyItsPartOfTheTimeHoweverManyGoroutinesItHas` |
| Without TLS, stalled HTTP/2 streams put the bystander in jeopardy. With a certificate they left it 1% of its speed. | A client may hold 1 GiB, which is 20,000 goroutines, and each eviction only made room for 250 more. | Streams have a rate, which falls for an owner that abandons them. | `TestEachOwnerOpensStreamsAtItsOwnPace` |

A share of the cap could instead have been taken from within it, by the rule of the pools. That was not built: a cell with one tenant would lose an eighth or more of its
room, and be refused before its alert fired. A rate of streams alone was built first. At 16,000 a second it changed nothing, and 1,000 is too few for honest callers.

## What a bystander keeps

`cd lab && go test ./hostile -run '^$' -bench Bystander -benchtime 1x`. The bystander has 16 calls in flight, and alone made 3,000 to 9,000 writes
or 9,000 to 25,000 uncached reads a second. Each figure is the part kept, of writes and of reads, in one run unless it gives a range.

| flood | before | a quarter of the time | and held back at every proxy |
|---|---|---|---|
| small changes | 0.07, 0.04 | 0.07 to 0.16, 0.03 to 0.09 | 0.30 to 0.47, 0.14 to 0.33 |
| listings | 0.24, 0.16 | 0.45, 0.16 | 0.60, 0.38 |
| inspections | 0.02, 0.02 | 0.15, 0.08 | 0.48, 0.30 |
| watches | 0.15, 0.03 | 0.10 to 0.13, 0.02 to 0.03 | 0.63, 0.39 |
| status | 0.04, 0.02 | 0.18, 0.12 | 0.19, 0.13 |
| answers that are never read | 0.32, 0.13 | 0.40, 0.25 | 0.38, 0.40 |
| **all at once** | 0.005, 0.002 | 0.01, 0.003 | **0.01 to 0.04, 0.01 to 0.04** |

Without the limit on reading frames, but with all else, small changes left 0.21 and 0.09 against 0.30 and 0.14, and status 0.08 and 0.06 against 0.19 and 0.13.
A client's stalled streams left 0.03 and 0.01 before they had a rate, and 0.04 and 0.26 after: the writes are measured first, while it is still filling its budget.

**The aim of a half is not met.** Each of five groups of floods left 0.1 to 0.4, and together they compound. No server was using all its threads, and we have not
found how much of the loss is the busy machine's. HTTP calls, TLS handshakes and the bytes of answers each have a bound of their own, and nothing bounds their sum.

Later, at a load average of under 20, with `-benchtime 2x`: all floods at once left 0.27 of the writes and 0.18 of the reads; small changes 0.46 and 0.33; and stalled streams 0.81 and 0.69.
So most of the loss above was the machine's, and the aim is still not met.

## Runs of the test

| program | run | outcome |
|---|---|---|
| `7eb1e5a`, from before the bounds | small, twice | Failed. The bystander was in jeopardy, or unanswered for 12 s. In one run there were two elections, and in the other the replicas took 3.6 to 3.9 GiB. |
| before these mends | small | Failed: the bystander could not write. |
| with the mends of the cap | small; large | Passed. In the large run the bystander's slowest call took 3.7 s, and a replica had at most 3.1 GiB. |
| with all but the rate of streams | without TLS: small, twice; large | One small run and the large one failed, with a call unanswered for 12 s. That led to the stalled streams. A third small run was stopped unfinished. |
| the same | small, on 2 cores, under `-race`, twice | Passed, in 143 s and, once it was made smaller, 95 s. Other work used those cores too. |
| with all | large, without TLS | Passed. The slowest call took 2.5 s, and a replica had at most 4.2 GiB. |
| with all | large; small on 2 cores under `-race` | **Both failed: the master handed over.** The bystanders were served throughout, and memory was within its bound. |

**That last break was mended afterwards,** as [slow-master.md](../slow-master.md) says, and the small run then passed under `-race`. At the time: followers complain of a master that answers their pings much more slowly than the others do, whatever the election timeout, and it resigns.
A flood that leaves the master short of CPU looks just like that. It costs a handover, which is brief, but P11 says that no client can depose a master.
The master would have to tell its own load from a starved machine. We do not know whether it happens on a machine with idle cores.

What held: the 512,000 shared claims on one lock, with the ends of their sessions, a restart of every replica and a backup; the refusal of ephemeral lists; every budget of memory
that has a metric; and an administrator's status, metrics and evictions during the floods.

The reproductions of the eleven defects that led to the bounds were run again before these mends, and none of the thirteen failed.

## Tests that had been changed after failing

- **`TestOneSmallDiskDoesNotStopTheCell`** retries its handovers. It is as strict: a handover to a replica that is behind is rightly refused, and the second must still succeed
  and the last file be read.
- **`TestFullCellRefusesGrowthAndDoesAllElse`** retries a handover, and overwrites 48 MiB where it had 96. That is still a whole disk, and four times the cap, so it
  cannot pass unless log and store both reclaim, and it still fails if any replica runs short of room. It is weaker against a slow leak, which
  `TestOverwritesStayWithinTheStoresShare` looks for. The retry accepts any error for a while, so it would miss a full cell that refuses only a first handover.
- **`TestPeakChecksItsTrials`** has three minutes more for its trial to start and end. It is as strict: the slack is not in the verdict, which still takes the p99,
  failed writes, lost sessions and violations.

## What is left

- The bound on a server's memory is [far more](../../internal/budget/README.md#a-servers-memory) than honest clients need, since the ports' budgets do not follow the machine's size.
- Two principals that work together can exhaust the cap's reserve: one borrows, and the other overwrites the files and so takes them over.
- gRPC's stream of frames is read outside the limit on a principal's time, and so are frames of under 8 KiB. Neither was tried.
