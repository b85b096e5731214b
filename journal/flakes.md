# Tests that failed now and then

CI had failed twice, each time on something rare. So both modules were run over and over with `-race` on 14 cores, two to four suites at once,
beside a process that wrote and synced up to 400 MiB every few seconds and another that started 100 spinning processes for up to 2 s in every ten.
Tests that hold their cell in one process were also frozen whole, about once a second, for up to 0.6 or 1.2 s. No run showed a wrong answer.

| what failed | cause | change |
|---|---|---|
| `TestOverloadCountsOnlyWhatIsAnsweredInTime`, 3 times | An offerer that had not opened its 256 sessions by the end of the trial offered nothing, and reported no lag. | In the lab: it offers all that was due, late. The test is as it was. |
| `TestCompareWithEtcd`, twice | A wiped member asked another who the members were, before that one had applied its addition, and exited. The second time it stopped just after starting; we guess the same cause. | In the lab: it first has each other member catch up. The test is as it was. |
| `lab/promises`, wholesale | A cut-off replica keeps dialing, and each held connection polled every 5 ms until the heal. Polling slowed the test's process, which carries the replicas' bytes, and so they dialed more. Once it ran out of descriptors. | They sleep until the heal. |
| `TestLoadBesideEvictions`: a ledger's session expired | Its connection is broken about three times a second, whatever its state. A trace under load showed seconds on end in which no TLS handshake and renewal fitted between two breaks. A client that is kept silent may be expired. | The breaks spare the second half of a lease. They go on in jeopardy. |
| `TestOneAddressCannotTakeEveryPlace` | To find 4,097 ports took up to 11 s, when an earlier crowd's were still taken, and the server gives a silent caller 5 s. To connect them takes 0.1 s. | The ports are found first, at an address of their own. It still fails if a room lets one caller fill it. |
| `TestHiddenProxyDrainsThroughTheBalancer` | A client dialed the replica, which is its last resort by design. We infer that a dial through the balancer had timed out. | That is excused, for the replica alone, and only once such a dial has timed out. |
| `TestReplicaThatWasAwayAnswersAMasterThatJoinedMeanwhile` | The newcomer lost office, and the test waited for it to be master. | Its cell has an election timeout of 3 s. It still fails with its bug put back. |

After these changes the root module passed 5 runs of 5 and the lab 2 of 2, side by side and with both nuisances. That is less load than
`lab/promises` had collapsed under, so how much more it now bears is not known.
[A review](test-review.md#a-ninth-review) then made the changes to `TestLoadBesideEvictions` and `TestHiddenProxyDrainsThroughTheBalancer` stricter.

Each of the 91 mutants was also run against its catcher 100 times (10 for the one with a real cell), and was caught every time.

Later, in a fresh clone on two cores, `TestCacheSurvivesALapse/failover` waited in vain for a master. The logs show that it killed the second master of a cell of three
in the moment when the first was starting again. One replica down and another unproven is where [the rejoin rule](rejoin.md#consequences) must wait. The test now lets the first be proven.

In one of five more such clones, `TestDevFindsItsDataAgain` found its directory "in use by another bastion dev". It had killed that one, and waited only for its children,
which die with one thread of it, while its lock goes with the last. The test now waits for the process itself, and no longer takes a process for dead while it has a thread left.

## Left alone

- With a load average above 300 on those cores, masters lose office unprovoked, and live sessions with brief leases run out. Then many tests of `lab/promises` fail,
  by waiting in vain or on a lost session; `TestLoadThroughHandovers` and `TestLoadOfWitnesses` because the master that they chose has gone; and three times Porcupine
  had no verdict in 90 s. Once `bastion dev` took over 10 s to start for `TestPages`. To excuse any of these would make the tests weaker.
- In a process that is frozen every second, a test that waits for an expiry can wait in vain. That fits L5 and F2: after each stall or election the master starts its wait again.

## A starved replica that was short of room

`TestFullCellRefusesGrowthAndDoesAllElse` failed 3 runs of 6 under the race detector on three busy cores, at `1ba3bfb`. The master twice logged that its store took over half of its 48 MiB disk,
and had room again within 4 s. Nothing was lost, and no write failed.
That was [a bug](bugs/replica-said-it-was-full-while-files-were-being-removed.md), now mended.

## Elections' tests beside every other package

Several tests of `election` failed together, with sessions in jeopardy or expired, in two of three runs of the whole module under the race detector. They passed whenever the package ran with few others.
Each runs a cell of three with leases of 3 s inside the test's process, and they began while all other packages were being compiled and run, thirty-two at a time.
`make test` now runs the public packages first, three at a time. No test's limits have changed.

We then traced it, with all 19 tests at once on three cores. The cause is want of CPU.

- Under the race detector an idle cell of three takes 0.2 to 0.3 of a core, so the package's 20 cells ask for about five. With three cores it passed. With about one, beside spinning processes, it failed in the same way.
- Then 700 to 1,300 goroutines were waiting to run at any moment. Masters lost office because their followers' answers came too late: one run had 86 elections.
- It is not the disk. It failed with the data in a tmpfs too.
- No master expired a session that it had heard from within the lease. The nine expiries of that run came at least 3.04 s after the last KeepAlive that a master took, if any did. The other clients gave up by themselves, at the end of their grace periods.

The root package has as many cells, and fails alike with 32 tests at once on a share of three cores. So allow a core for every three cells that a package runs at once.

## A removed replica that called before it was stopped

`TestRunbook` failed once because status still named r5 just after its replacement. The runbook removes a member and then stops it, and r5 had called in between,
which status rightly reports for a few seconds. The test now allows that one line at first, checks that r5 has stopped, and gives status about 10 s to stop naming it.
An independent review asked for that check and that bound, without which the test was less strict than before.

## A fake cell that answered the next test's client

In Python, `DriverTest` hung for ever in `setUp`: its lock had been granted, but its fake cell had seen no request. Each test closed its listener while a thread was still in `accept`.
If that call was restarted, as it is after the process has been stopped, it used the same descriptor, which was by then the next test's listener. The client was not at fault.
Now a test only shuts its listener down, and the thread closes it. No assertion has changed. With the process stopped about three times a second, 3 runs of 3 failed before, and none of 76 after.

## A wait for an expiry that a failover outlasted

`TestAnAcquireThatEndsWithItsSessionSaysWhetherItsClaimWasSent` failed 4 runs of 5 when its process was stopped now and then for up to 0.7 s. It waits a minute for a session of 5 s to expire,
in a cell whose grace period was a minute. But a master that stalls for 50 to 200 ms [loses office](../internal/core/consensus/README.md#the-election-timeout), and the next rightly keeps every session for a lease and a grace period (F2).
The cell's grace period is now 10 s. No assertion has changed.

To find other tests that assume one master, we made each replica's loop sleep once for 450 ms, at a random time from 30 ms to 4.5 s after it became master.
That change, which was not committed, also made this test fail before its repair, and not after.
No other test failed for it, in three to five runs of each package that has a cell of several replicas. Of `cmd/bastion` those ran only a few of the tests of `bastion lock`.
With the process stopped for up to 0.7 s, the repaired test passed more than 30 runs, and failed none.

## Python's cells on ports that were taken

Twice `bastion dev` exited before a Python test could use its cell, and its message was thrown away. We infer that a port was taken: Python held a block of ports by its last, as Go does,
but did not look whether anything listened on the others, and at the time other programs had ports in 9 of the 227 blocks. With a listener put in the block it failed in the same way.
Now it passes over such a block, and reports what `bastion dev` said if that exits.

## The lab's tests, with servers that stall

The tests of `lab/promises`, `lab/security` and `lab/snippets` were read for what a legal timing could break, and run while each server was frozen, every few seconds, for up to 0.4 to 2 s.
A stall of a quarter of the election timeout, 50 ms as shipped, can bring about an election. No run showed a wrong answer.

| what failed | cause | change |
|---|---|---|
| `TestLoadThroughHandovers`, `TestCopiedDirectoryMakesNoSecondMaster`, `TestCellsOfOneNameServeOnlyTheirOwn` | A handover was refused at once if its successor was a moment late. | In the system: [it waits](bugs/handover-refused-a-successor-that-was-late.md). |
| `TestNobodyAcknowledgesForAnother` | Only the master that asked for an acknowledgement counts it, and lists the write as slow. | If those two checks fail and the epoch has changed, it starts again. A write that does not wait is never excused. |
| `TestAProxysKeyMakesNoAdministrator` | It took one status, which named no master. Its raw link would not have followed a new one either. | It waits for a master, and calls again only if the epoch has changed. |
| The same, once in 20 runs on busy cores | Its call overtook the news of its link in the replica's loop, and was dropped. | It calls once the replica has reported on that link. |
| `TestRunbook`, with a stall forced after the installation | One status had to say "2 more failures", but a replica that is silent for 0.2 s counts as failed. | Status has 100 tries. |
| `TestLoadThroughHandovers`, with a stall forced after a handover | The successor lost office before the test had looked. | It accepts a master who says that it took over from that successor, which was silent or slow. |

These were found by reading, and not seen to fail:

- `TestStrangersMayOnlyProbe` wanted 200 from `/readyz`, which rightly gives 503 during an election. It waits through that answer alone.
- `TestRollingUpgradeUnderLoad` wanted one status to say what every replica supports. It asks again only if one was unreachable.
- `TestLoadThroughShrinkingAndRestart` asked twice who was master, and could have chosen one replica twice.
- The lab drew each cell's subnet at random from 32,512, and did not claim it, so two cells could have had one. It now does: `TestSubnetIsNotGivenTwice`.

Left alone:

- `TestBystanderIsServedBesideAHostileTenant` forbids any election, which is its point. By reading, a stall of its master alone for 0.5 to 2 s would fail it.
- With every server frozen for two fifths of the time, `TestCacheSurvivesALapse` never got its cache filled, and `TestDeadWaiterAndDeadSharerBlockNobody` waited in vain for an expiry.
- Two cases of `TestReplicaOfAnEarlierCellIsNeverElected` once lost their masters within the same half second, with nothing in the logs, and never settled. That suggests a signal from outside, but we did not show it.
  It did not recur in 27 more cases. A failed test now says of each server whether it was running, stopped or gone, and how it ended.
- The stall of `TestLoadOnSmallCells/1` did not recur in 12 runs, with its replica frozen for most of the time. Nor did that of `TestLoadThroughCombinedFaults`, in one run on busy cores.

## Two tests of the front ends, beside the cores' long computations

A run of CI on a machine that other work held at a load of about 110 failed two tests.

- `TestAReleaseThatOvertakesItsAcquireCancelsIt` was told that its gateway was cut off. A server now says so after about 4 s without progress, and that test had taken 29 s. The gateway's tests
  now have a server that never says so, as they did before it could. The test of being cut off has the real one.
- `TestAnAnswerIsAStateThatExisted` got the state from before its change, which is a right answer. It held back only the first copy of a request, and we infer that the client had sent it again on a new connection. It now holds every copy.

`make test` also runs the cores' tests at the lowest priority, so that they do not starve those that use real time.

That was not enough. On an otherwise idle machine four tests of `trust` then failed together, each after about 15 s, on handshakes that timed out and a certificate of 5 s that expired before it was loaded.
Some thirty packages had been linked and started at the same moment, and the others that began then were as slow. The machine showed much waiting for processors and little for the disk.
`make test` now runs these packages four at a time. No test has changed.

## Three tests on starved cores

Each had failed once on a busy machine, or looked as if it could. We ran them under the race detector beside busy loops, and with their processes frozen now and then. None of the three has changed.

| test | condition | runs that failed |
|---|---|---|
| `TestACellInTLS` | a fifth of a core | 3 of 4; none of 3 after [a fix in the system](bugs/starved-server-refused-a-few-handshakes.md) |
| | one core, shared with two busy loops | 1 of 11: the guardian of `bastion lock` was late for a lease of 3 s, so the job was killed. That was before the fix, which does not bear on it. |
| `TestDevFindsItsDataAgain` | a fifth of a core | 5 of 6: a session of 3 s ran out, or the cell did not start in 45 s |
| both | three cores, shared with four busy loops | none of 6 each |
| both | every process frozen for 0.5 to 2 s, about every 3 s | none of 10 each |
| `TestBystanderIsServedBesideAHostileTenant` | three cores, shared with two busy loops | none of 1 |
| | every process frozen for 0.5 to 3 s, ten times | none of 1 |
| | one replica at a time frozen for 0.5 to 1.5 s, twelve times | 1 of 1 |

Under the race detector, the seven servers of `TestDevFindsItsDataAgain` use a whole core while they are idle. With a fifth of that they are overloaded, which is no fault of the system's or the test's.

In the last row a master that was much slower than its followers handed over, as it should. A successful attack would look the same, so the test cannot excuse that and stay as strict.

## A crash of Go's runtime in the tests of dialling

Two of twenty runs of the client's tests of hung servers died with SIGSEGV, inside the race detector. Under `testing/synctest`, Go 1.26 runs every timer of a bubble in one context of the race detector.
A goroutine that selects on a timer which is already due runs that timer itself, perhaps while another thread is running the bubble's others. The client did so at the start of each connection attempt.
It now waits on plain channels there (`clock.After`). No test was changed.

To find the other places, we ran every test that uses `testing/synctest` with a copy of Go's runtime (`go test -overlay`) that printed the caller whenever a goroutine ran a timer itself.
That happens in `maybeRunChan`, and in `modify` for an `AfterFunc` or a `Reset` that is already due. It showed a new proxy's rounds of greetings, the pacing of a snapshot, the sleep of the lab's drivers, and two timers of the client's scripted replica.
None of those now makes a timer that is already due, and nor does `clock.Sleep`. Their timing is as it was.

## A zone that led nothing

`TestALostZoneReturns` failed once, with no handover from a silent leader. It assumed that a third of the leaders were in the lost zone, but a zone's candidates share a proxy, and so win or lose together.
In twelve runs that zone's handovers numbered from 0 to 29 of 30, and all took 8.4 s. We first added leaders with no rival (`8420abb9`). An independent review found that weaker, since it passed with no handover to a waiting survivor.
Next we had leaders take turns of about a second, which changed the workload and still left the count to chance.
Now they never resign, as at first, and the first elections are `ordered`, so the same leaders are always lost, each with two waiting survivors.
Five runs on a busy core had 8 such handovers each. The assertions are the original ones.

## A short load with no cache hit

`TestLoadThroughGarbageOnEveryPort` failed once with "no read came from a cache", in 1,446 operations. Its writers began before its readers, so we infer that the names were busy (C9) throughout. We did not reproduce it.
Having the writers wait for a hit (`71633a2f`) was weaker, by an independent review. As that proposed, a load with no hit now reads on after the writers stop, and must then get one.
A second review found that too lenient for long loads, so it applied only under 3,000 operations.

That still passed a load in which no cached read met a writer. So we counted the hits of 35 runs, of 1,154 to 2,093 operations: from 1 to 107, the fewest on a starved core. None had no hit, so the failure itself is still not reproduced.
By reading, a busy name returns to caches only when one version has been read three times for each cacher, which these writers seldom allow. So hits come in a few bursts, and a short load may have none.
The original check is back, and only hits while the writers work count. A load that has none goes on, writers and all, until it has one or has done 3,000 operations. That makes a chance failure rarer, but not impossible.

## The bystander beside the rest of the lab

With cell version 7, `TestBystanderIsServedBesideAHostileTenant` failed in two runs of CI of two. The first shared its machine. In the second, 27 stray servers were running, the load average was about 200 on 32 cores, and the master resigned for want of CPU.
Under the race detector on eight cores each, side by side and once, it passed both at `10c139ec` and with the new code. The bystander's slowest call was 0.5 s and 0.8 s, the tenant filled the cell in 13 s and 47 s, and the proxy took 377 and 739 MiB.
So the new code has less to spare, and we did not trace why. The test is unchanged, and now runs after the lab's other packages instead of beside them.

## Two tests of the root package on a slow disk

CI failed `TestCellThatGoesBackInTimeIsRefused` and `TestThousandsOfSharedLocksAreGrantedAndThenClosed` at `738dfbe7`, each with a session of 3 s in jeopardy.
The step before, which works in a tmpfs, took its usual time (24 s against 22). The packages that write most took three to five times theirs.
They began about 600 s into the run, and on such machines the kernel writes a dirty page back after 600 s. So we infer that it was then writing the new build cache.
With 100 ms added to each fsync, the first test failed in the same way; the second took 43 s and passed.

- The tests that keep time now begin with `sync`.
- The first test wanted the very first error to give the refusal, but a restart of over 3 s rightly puts the client in jeopardy before it has been refused. Now every read must fail, with jeopardy alone until one gives the refusal. Its grace period covers a slow restart.
- The second is not about leases, and now has long ones. So an expiry can no longer do the work of the close that it tests.

An independent review found the first weaker than before: it passed with a client that gave the reason only once its session had expired. The reason must now come with the jeopardy.

## Slow disks and frozen processes, at cell version 7

We added delays to the syncs of the log and of small files (`go test -overlay`), on four cores that other tests shared.

| tests | condition | failures |
|---|---|---|
| the public packages, the commands, Python, the fronts, the operator's tools and the replica | 30 ms a sync, and 1 s for one in 60 or 100 | none, in one run |
| those that are new since `10c139ec`, outside the cores and the lab, under the race detector | 10 ms, and 1 s for one in 150; the test's process frozen for up to 0.7 s every 2 s | none, in two or three runs |
| the commands, Python, the fronts and the operator's tools | every disk stalled for 2 s in each 13 | none, in one run |
| the public packages | every disk stalled for 4 s in each 9 | five tests of `coord` in one run; none in three runs after [a fix in the system](bugs/stall-of-the-disks-prolonged-an-election.md) |

Four tests had been changed just before, and had an independent review:

- `TestPagesInABrowserWithHostileNames` ignores what Chromium's own pages log. It still fails on an error in ours.
- The replica's `tamper` forges no sum in a store of a version that keeps none.
- Each seed of the gateway's odd requests has a minute of its own, since together they wait for the disk hundreds of times.
- `TestOneAddressCannotTakeEveryPlace` excused a trial of 2 to 5 s, since a caller that has been silent for 2 s rightly makes way. That was weaker: it passed a server that let nobody in until it had dropped the crowd at 2 s.
  Now so slow a trial is made again, up to four in all, and only the original assertion passes the test.

## Replacements that were weaker

An independent check of every test changed since `10c139ec` found six replacements that had lost something, and broke the product to show it for five.
They are as strict again. Two that had been given longer limits for slow disks have their old limits back, and keep their cells in a tmpfs.

## A master that took no new call

`TestRemovedReplicaDoesNotAnswerForItsName` failed once, beside the rest of the lab on four cores. For 90 s `member remove` could not reach the master, which kept office throughout.
We did not find the cause, and 58 more runs passed. The lab's network could have done this in two ways: it stopped taking a replica's calls, silently, at any error of `Accept`, and one dial that hung held up all later ones.
It now reports the first, and dials for each call apart. No assertion has changed. If the failure comes again without that report, suspect the replica or the command.

A second search did not find it either. With eight cells on three cores, 96 runs passed. Of 174,000 dials on loopback beside half-closed connections, none took over 30 ms. Beside the fleet's tests, the process held at most 1,101 of its 20,000 descriptors.
The error shows that a connection was made, and its hello not answered. It may be from an early attempt, since `admin.Cell.retry` keeps that error if a later status never comes.

## A store that was not over its share

`TestStoreThatCouldMakeRoomIsNotFull` failed once in its set-up, on busy cores, and not again. We infer that a compaction freed the old values first. The set-up now overwrites until the store is over its share, for up to five rounds.

## A busy subtree that fitted one page

`TestABusySubtreeOnDiskComesWithTheContentsOfItsRevision` once found its 20 files, all right, in one page, and it demands several.
By reading, that happens if four are still in memory, since the gateway fetches 16 more. It now has 24 files, and the same assertions.

## A stray caller at `TestACellInTLS`

Once, its first replica logged a caller in the clear, every second. A listener on each block of ports that a test had released showed who could do that:
the tests of terminals killed only their shell, and left `bastion lock` dialling a cell that had gone. They now kill its process group. That these were the callers is inferred.

## An idle session lost in `coord`'s tests

`TestABarrierCountsNobodyWhoHasGone` once lost an idle session with a lease of 3 s, under the race detector, while three public packages ran. It passed in the next two runs of its package. **The cause is not known.**
We guessed starvation: as 23 cells start in one process, 40% of its time goes on the kernel's flushing of TLBs, and the package takes 147 to 226 s of CPU, before and after the master's stages alike.
But in one later run beside two other packages, a sleeping goroutine was never over 0.4 s late. [Later](#the-public-packages-all-at-once-on-a-busy-host) fewer were run at once.

## A restarted follower that answered no `PUT` for 58 s

`make serving-test` failed once at `6527494d`, in "the master is slow, a follower is dead, and a proxy is cut off", beside "a large session ends", which was that cell's twelfth episode.
The dead follower was started again, proved itself at once, and logged nothing more. The probe that makes a `PUT` at its HTTP port, with tries of 2 s, had no success for 58 s, and was then served.
No session was lost, not even that of the probe pinned to the same replica, and no answer was wrong. **It is not traced.** That episode alone, on a new cell, passed in each of seven tries, and the whole series of that activity in each of three. The probe now logs why its tries fail.
58 s is a lease and a grace period, so we suspect that the session which the port had just opened got no renewal. But 262 restarts of a follower, each with `PUT`s from its first moment, and most beside a handover or a master that was paused in bursts, did not show it: the longest took 6.7 s, on two crowded cores.

## The promises, at a load average of 340

Eight tests of `lab/promises` failed in one run under the race detector, beside the mutants, three other parts of CI and three fault campaigns. Most had a session expire after the test had made no progress for about 140 s, while its servers kept their master.
We take that for starvation of the one process that has all the clients, and did not show it. The next run, at a load average of 220, passed. Eleven mutants' catchers ran out of time at the lowest priority; alone they take 6 and 20 s.

## An overloaded cell whose rate fell to a quarter

`TestAFullMasterRefusesTheExcessInTime` failed once in CI: its best second made 2,222 changes, and its last 589. It began as the lab's other packages did, and the load average then rose to over 100.
Alone it passed five times of five, twice under the race detector, and its overloaded seconds made 1,288 to 2,343 with no trend. So we infer that its neighbours took the cores, and did not show it.
The same comparison is now made in `make serving-test`, which has the machine to itself. Beside other tests it still demands that every call is made or refused within 5 s.

## The public packages, all at once on a busy host

CI failed at `fc794137` with 30 or more tests of the root package, `coord` and `election`: sessions expired, dials on loopback timed out, and masters resigned, for over two minutes.
The three ran side by side, with some 75 cells. The packages that followed passed. That machine had taken about twice the usual time to get so far. Those three did not fail again, alone or with a load average of 160.

What a quiet 32-core machine did show is that half of their CPU was the kernel's, with up to 1.4 million interrupts a second. The race detector reads a page of its shadow before it writes it, so each fresh page is
first the zero page and then a copy, and the copy makes every core that the process is on flush its TLB. It maps the shadow afresh for each allocation over 64 kB. We infer that on a busy host those flushes waited for virtual cores that were not running.

| `coord`, one run each | CPU in the program; in the kernel, s | interrupts between cores |
|---|---|---|
| as it was, among the others | 47; 59 | not counted |
| the detector clears up to 1 GiB in place | 42; 33 | 2.7 million |
| eight threads, and so eight tests at once | 40; 27 | 2.1 million |

The Makefile now does both, with a bound of 16 MiB, and runs two packages at a time: 16 cells at most. No test has changed. Against `dd304136` the root package and `election` take the same CPU, and `coord` half as much again, for its new tests.

The tests of `internal/ops/mirror` then failed in the same way, with the same 160 s, beside other work. In a second run their 18 cells got three cores, and a dump showed some 230 goroutines ready to run and none blocked on the disk.
So want of CPU is enough, as [for elections' tests](#elections-tests-beside-every-other-package), and 75 cells ask for about 19 cores. Every package that keeps time now runs at most a test for every four cores.
