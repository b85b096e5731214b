# The check from outside

Code: `lab/promises`.

## Choices

- **One load, many faults.** A test for each pair of promise and fault would be some two hundred cells. One load that
  exercises every promise at once needs a cell for each fault, and has the kinds of work interfere with each other.
- **Progress, not time.** A fault lasts until every client has done a whole round. A busy machine makes a test slower, and
  cannot make it empty.
- **Watchers in step.** Comparing watchers with the final state would miss a lost change whenever another follows it.
- **A subnet for each cell**, rather than `bastion dev` on 127.0.0.1, where another test may take a dead replica's port.
  Replicas dial from their own address, so a plain TCP forwarder can partition them without privileges.

## Can it fail?

One line at a time was broken with `go build -overlay`, and the likeliest tests run once.

| broken on purpose | caught by |
|---|---|
| no invalidation | the load: P9 |
| a lock admits two holders | the load: P6 |
| an overwrite is dropped at every 97th revision | the load: P8's counter |
| a retry is not recognised | the load: P8; `TestRetryGetsTheFirstResult` |
| the cache is served past its lease | the load: P5 |
| a renewal carries no invalidations (C5) | the load: P4, with a frozen proxy only |
| a lapsed cache is trusted again (C6) | the load: P9; `TestJeopardyThenSafe` |
| watches are not renewed after a lapse (F4) | the load: P9; `TestJeopardyThenSafe` |
| a new master ignores old cache leases (F1) | `TestDeposedMasterAnswersNothingStale`, `TestWriteIsUnseenWhileACacheHoldsTheOld` |
| no grace period (F2) | `TestJeopardyThenSafe`, `TestClientThatDiesWithMasterKeepsAllThroughGrace` |
| a sequencer stays valid in its lock-delay | `TestLockDelayOutlivesMaster` |
| a restarted replica claims to be proven | `TestForgetfulReplicaMakesNoStaleMajority` |
| the master's lease never ends (L1) | **nothing**, even a master that wakes alone |

Our guess for the last is that the old master also leaves office when it has heard no majority, and does so before a
client can put a question to it. That window needs a simulated clock.

## What it found

Three bugs, all in [bugs.md](bugs.md): a second guard replaced the first; clients were stranded when every replica had
been replaced; and a client's own calls could starve its KeepAlives.

Three failures were the tests' own: one expected a deaf client to finish `CreateIfAbsent`, which takes more than one
exchange; one read a result twice; one sent to a proxy before it was listening.

## 2027-01-04: the promises that came later

Someone else, who had written none of Bastion, listed the documents' promises afresh. Nothing checked these from outside, under faults and
load: revocation; `ErrOverloaded`; eviction; moves between proxies; bytes that proxies keep; contents on disk; usage; the gateway's 503
and tickets; or anything in TLS. Six more cells now do, and the old tests' load is as it was. The tests were written before the
servers' code was opened, which was only to break it:

| broken on purpose | caught by |
|---|---|
| a list's losses are not invalidated; a new ACL leaves listings cached; a client acknowledges a loss and keeps its cache | the revocations, in under 5 s each |
| a waiter that has lost the right is granted | the revocations |
| a byte is altered after it is fetched from the store | the archive, which shows that its reads do come from there |
| a proxy keeps old bytes under a new version | the load: P9 |
| a change that was sent twice is reported as shed | `TestLoadBesideChangesThatAreShed`: P8 |
| an evicted session expires at once | `TestLoadBesideEvictions` |

**At `17ca9f0`, `go test -count=1 ./promises` passed all 62 tests, in 76 s** on 16 shared cores. So it had at `cfab664`, before a
change to shedding; each was run once. At `cfab664` the new tests alone also passed on two cores. No fault of the system was found.

Three failures were the tests' own. Sessions that are no administrators' could not read the file by which each shows that it lives.
Pausing the followers for 300 ms had nothing shed in 90 s, so the test now pauses the master. And on two cores the old ledger met
`ErrOverloaded`, which it had never heard of: see [test-review.md](test-review.md).

## 2027-01-04, at the round's end: today's rules, and separate machines

A third person, who had written none of Bastion, listed the promises again. Nothing checked these from outside: that a cache survives a lapse, and
still misses no write, deletion or revocation (C8); a write held across failovers by a cacher that wakes at any moment (F5); that interests outlive
restarts and snapshots; a shed change in the hands of a hung proxy; and anything at all on separate machines. Again the checks came first, and the
servers' code was opened only to break it.

| broken on purpose, one run each | caught by |
|---|---|
| an entry is good at any version; though its name has gone; though the right to it is lost | `TestCacheSurvivesALapse` |
| a client keeps a verdict that was overtaken; an entry is good while a change is on its way | `TestWritesOvertakeRevalidation` |
| a declared wait is taken to be over; a change in the log does not end it | `TestLoadOfWritesHeldAcrossFailovers` |
| saved interests are not restored | `TestInterestsOutliveEveryReplicasMemory` |
| an inherited name is cacheable until its change comes again | **nothing here**; the script `failover_wait_in_vain` is its catcher |

One failure was the tests' own: the lapse test never gave its reader the right to read.

### The witnesses

Code: `lab/promises/witness`. The machines' clocks had differed by up to 130 ms. To allow for that would excuse any stale read shorter than it, which is most. Passing
what each client knows to all the others would be exact, but needs a channel that partitions cut. So each witness bounds one timekeeper's clock from both sides,
by round trips, and the judge uses only the order that those bounds prove. A witness that is cut off loses 1 ms of precision a second, each way.

Every answer names its version, so no search for an order is needed, and the whole record is judged.

Three witnesses on loopback, for 46 s of kills, pauses, an emptied disk and frozen clients, against a program broken in one place:

| broken on purpose | times that rules were broken |
|---|---|
| a change does not wait for its cachers | P4 20 |
| a cache hit does not look at the clock | P5 987, P4 4 |
| a shared claim is admitted beside an exclusive one | P2 699, P3 453, P6 194 |
| one stale sequencer in 16 passes | P3 82, P2 30 |
| sessions expire 4 s early, with no grace | P6 511, P2 2 |
| results are not remembered | P8 88 |
| a watch does not ask again after a bad revalidation | P9 5 |
| a snapshot loses one name in 100 | none: the replica's own audit stopped it 29 entries later, and no client was told anything wrong |
| the same, with that audit off, and no restart of the whole cell | P1 5, P7 6 |

### On fifteen machines, at `d048c27`

Five replicas of 4 cores, three proxies, six witnesses and a timekeeper of 2, all virtual, about 2 ms apart; TLS and default leases. One run, of
`bastion-witness record --of 6 --until 400s --ballast 16384`, then an audit under each replica. Witnesses 0 and 1 were left alone.

| from second | what was done |
|---|---|
| 10 | one witness frozen and one cut off, for 20 s each |
| 34 | 2% of packets lost for 56 s; a follower destroyed, and replaced by an empty machine, which is later made master |
| 100 | the master's power cut, with a witness frozen; the master paused, with a witness cut off |
| 131 | with a witness frozen, the master's power cut, and its successor killed a second or so later |
| 153 | the master cut off with a proxy and a witness; made mute; made deaf; left with one follower |
| 215 | the power of the master and a follower cut; the follower comes back with its disk of 80 s before |
| 233 | the power of all five cut, for 6 s |
| 252 | a witness frozen for 25 s and another cut off for 24, while the master is paused and then all five lose power for 15 s |
| 296 | all five paused for 6 s; then their disks held to 4 MiB/s for 10 s |
| 325 | a proxy's power cut; another hung for 10 s; a witness made deaf; all three proxies killed |
| 363 | for 20 s, 5% of packets lost, 5% reordered and 2% doubled; a witness frozen for 17 s |

**No rule was broken, and each of the 24 was tested.** The records have 3,014,263 events: 1,146,927 cache hits, 12,048 grants, 26,030 stale sequencers refused,
58,581 reads tried after a cache lease had lapsed, and 264 entries of the ledger shed. All five replicas had the same 100,600 files. There were 19 changes of master under
load, six of them our handovers, and no server panicked. A cache hit's bounds were 2.3 to 2.7 ms apart at the median, so staleness much shorter than that could pass.

69 sessions expired: all 23 of a witness, on each of the three occasions on which one was silent for over 12 s under a settled master. Those that were silent for 25 s across failovers kept theirs.

After the first restart of the whole cell, other writes were acknowledged within 2 s, but the ledger's not for 5 s. We guess that its sessions were working off the
hundreds of commits that they had given up on meanwhile, and did not look further.

Not reached from outside: clocks that differ in rate; a client that is killed (on separate machines); more than some 140 sessions there, and so nothing that only
crowds bring about, such as invalidation by renewals; revocation on separate machines.

### On one machine, at `d048c27`: one failure, and it is the system's

`go test -count=1 ./promises`, once, on 16 shared cores: 67 tests of 68 passed, in 109 s. **`TestFlippedBitInAnyOneFileIsRepaired` failed**, and was neither rerun nor changed.

The bit fell in the Bloom filter of one of the store's tables. A start checks every record by scanning, and a scan does not read filters. So the replica started, and the
first look-up by key, the scrub's, found the damage. It then stopped, saying "start it again, and it will repair itself", and the test, which wants repair unattended, waited in vain.

By hand, a bit flipped in the filter block stopped the replica three times in three; one in a data block was repaired at the start, as it should be. A second start repaired
it each time, and made master it served every file rightly. So no wrong answer was seen, and under `deploy/`'s unit, which restarts it, the cost is a second or two. Without a
supervisor it stays down. The filter is 197 bytes of a table of 3,406, and this run flipped a table three times, so the test can be expected to fail now and then until a start
checks filters too. They came in with `a9fcead`.

## 2027-01-04, after the last fix: the check repeated, at `1ac7475`

A start now checks every block of every table. A fourth person, who had written none of Bastion, repeated the check with no code or test changed. Each run was
made once, and **nothing failed**.

| on one machine, 30 shared cores | result |
|---|---|
| `go test -count=1 ./promises` | 68 tests of 68, in 79 s |
| `go test -count=10 -run TestFlippedBitInAnyOneFileIsRepaired ./promises` | 10 of 10 |
| `bastion-lab torture --duration 4m --seed 311` | 391 faults, 285,177 operations checked, no violation |
| the same, `--seed 312` | 258 faults, 246,866 operations checked, no violation |
| `bastion-lab sim --seeds 900001-910000` | 350,126 faults, 2,791,148 answers checked, no violation |

Those ten passes prove little about filters: only 16 of their 300 flips fell in a table at all. So a throwaway copy of the test flipped a bit at each of 40 evenly
spaced places in a table of some 2,800 bytes, one for each restart. The replica came back unattended from all 40. With the fix taken out it stopped at the 25th,
asking to be started again, as it had before.

**On fifteen machines**, of the same sizes, with the same 400 s of load and the faults of the table above: **no rule was broken, and each of the 24 was tested.** The records have
3,064,008 events: 1,178,522 cache hits, 12,480 grants, 26,660 stale sequencers refused, 53,042 reads tried after a cache lease had lapsed, and 187 entries of the
ledger shed. All five replicas had the same 99,396 files, and no server panicked. Again 69 sessions expired, 23 at each of three witnesses that we had silenced for over 12 s.

There were 19 changes of master under load, five of them our handovers. Two things were not planned. At second 134 two successors were killed, not one, which left no majority for
about 6 s. And at second 58, with one replica destroyed and 2% of packets being lost, the master left office for want of answers; another was elected 0.2 s later.

## 2027-01-05, on the final code: the check repeated, at `c15d743`

A fifth person, who had written none of Bastion, listed the promises again. P1 to P9 are as they were, and so is what the security and access pages say.
Each run below was made once, and **the system failed none**.

| new since `1ac7475` | what checks it from outside |
|---|---|
| P4 and P9 hold when a round enlists over 32,768 cachers in parts | no kept test on real processes; the crowd below. For revocations, only scripts and the simulator. |
| A directory of format 1 is read and raised, and an earlier release then leaves it untouched | no kept test; the upgrade below |
| A power cut as the store opens is not taken for damage | the fifteen machines, in part |
| `bastion lock` loses no signal as its command starts; a stopping replica closes its proxy last | nothing for the first; for the second, every test that stops a replica politely |

| on one machine, 16 shared cores | result |
|---|---|
| `go test -count=1 ./promises ./security` | 68 tests of 68, and 24 of 24 |
| `bastion-lab torture --duration 4m`, seeds 401 to 404 side by side | 1,328 faults, 1,115,173 operations checked, no violation |
| `bastion-lab sim --seeds 1000001-1030000` | 1,045,685 faults, 8,398,447 answers checked, no violation |

**A crowd.** A workload like `fanout` had 45,000 sessions cache and watch one file, 20 of them replaced each second. It was published 11 times in 110 s, while the master was
killed twice, paused twice and isolated, a proxy was killed, 500 cachers were frozen four times and 300 crashed. Of 14,332,040 answers none was wrong, and no session was lost.
Such a round is enlisted in a tick or so, which a fault will seldom hit. So it was run again with parts of 512: 15 rounds began, masters were lost in the middle of 4, and again nothing was wrong or lost.
With only the first part enlisted, the lab reported stale reads at the first publish.

**An upgrade.** Five replicas and a proxy of `51958ac`, in TLS, took 20,000 files and then the fleet's load. Each in turn was given the new program: three replicas
were stopped and two killed, two of the five as master. Every file was read back under each new master, under an old one with new followers, and under all five after a restart of the cell.
The load's 11 verdicts passed, and nobody set data aside or needed a snapshot. The old program then refused a raised directory, and changed no byte of it.

**On fifteen machines**, with the same load and schedule as before: **no rule was broken, and each of the 24 was tested.** The records have 3,102,285 events: 1,204,322 cache hits,
12,856 grants, 26,671 stale sequencers refused, 52,853 reads tried after a cache lease had lapsed, and 275 entries of the ledger shed. All five replicas had the same 100,259 files, and no server panicked.

This time a replica's power was also cut 11 times in its first second: three times running at each of two, and once at all five together. Two of those were frozen first, just as their
new marker appeared. None set its data aside. But these disks keep new names in order, so the bug of the marker could not have shown here; only the tests' disk shows it.

There were 21 changes of master under load, seven of them our handovers. As last time one was not planned: at second 48, with a replica destroyed and 2% of packets
being lost, the master left office, and another was elected 0.2 s later. 46 sessions expired, all those of the two witnesses that were silenced for 20 s. The one frozen
for 17 s near the end kept its own, since one of the added cuts had begun a grace period.
