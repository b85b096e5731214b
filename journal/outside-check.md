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
