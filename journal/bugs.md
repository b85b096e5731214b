# Bugs found, and what found them

## A second guard silently replaced the first

- Symptom: `Write(path, data, IfHeld(stale), IfHeld(good))` succeeded, against P3. Two `IfGeneration` did the same.
- Cause: each option set the one field that a step has for it, so the last won.
- Found by: `TestForgedSequencer` in `lab/promises`.
- Fix: `Commit` refuses such a step with `ErrInvalid`, and says to use `OpCheck` for the second guard.

## A renewal named a longer lease than the master had counted

- Symptom: a session expired 1.3 s before the lease that it had been sent ran out (P6). The same slip let a cache
  outlive the wait for it (P4), and a holder outlive its grant (P2).
- Cause: a KeepAlive was counted at the lengths in force when it came in, but the batch of renewals took its lengths
  when it was sent. A new master that is configured with longer leases may commit them in between.
- Found by: the simulator, in 1 seed of 5,000, by comparing each expiry with the renewals that masters had sent.
- Fix: a batch carries the lengths of its first renewal. Test: `internal/core/master/testdata/failover_longer_lease`.

## An answer went to a connection that its client had left

- Symptom: after all faults had ended, a change or a wait for a lock was never answered, on a healthy session.
- Cause: the master kept one caller for each pending request, the latest. A proxy repeats the calls of a connection
  that it does not know to be dead, so the latest could be the dead one, and nobody ever asked again.
- Found by: the simulator's last phase, in 16 seeds of 4,000.
- Fix: the caller that is displaced is told to ask again. Test: `internal/core/master/testdata/failover_dead_connection`.

## A replica could not answer a master that had joined while it was away

- Symptom: it stayed unproven for as long as that master served, "catching up" for ever.
- Cause: a replica sent only by its own connections, to the members that it knew of.
- Found by: the simulator's last phase, in 8 seeds of 4,000.
- Fix: failing its own connection, it uses the peer's. Test: `TestReplicaThatWasAwayAnswersAMasterThatJoinedMeanwhile`.

## A proxy never found a master that had joined while it was away

- Symptom: it had links to all the followers, and no master.
- Cause: it took the list of members only from the master.
- Found by: the simulator's last phase, in 3 seeds of 5,000.
- Fix: it also believes the replica that has applied the most. Test: `TestMembersAreLearnedWithoutAMaster`.

## A learner was made a voter while its disk still said that it was lost

- Symptom: a cell that was growing from one replica to two lost power, and never elected a master again.
- Cause: the master promoted a learner once it was off the bench, before the learner had heard so and saved that.
- Found by: the simulator's last phase, in 1 seed of 4,000.
- Fix: the master waits until the learner itself says that it is proven. Test: `TestPowerCutAsLearnerIsPromoted`.

## A handover to a replica that was being removed never ended

- Symptom: the last voter gave up its lease, could not leave office, and never served again.
- Cause: the removal committed during the handover, and raft cannot depose a sole voter.
- Found by: the simulator's last phase, in 1 seed of 5,000.
- Fix: no handover begins while a change of members is in flight. Test: `TestHandOverToAReplicaThatIsBeingRemoved`.

## A client was stranded when every replica that it knew had been replaced

- Symptom: after all five replicas were replaced in turn, watchers that had stayed connected to the last of the old ones
  never found the cell again.
- Cause: a client learned the replicas' addresses only when it connected.
- Found by: `TestLoadThroughReplacementOfEveryReplica` in `lab/promises`.
- Fix: a proxy sends the new list to its clients when the members change.

## A torn manifest made the store mix old records with new

- Symptom: ten seconds after the end of its store's manifest was torn off, and several restarts later, a replica would not
  start: a lock on its disk had a holder with no session. The store held locks of revision 2,408 under a revision counter
  of 1,471. A mixture that happened to load would have given wrong answers until an audit caught it (P7).
- Cause: each start writes a manifest of two records, and only the second says where Pebble's sequence numbers go on from.
  Pebble takes a broken last record for the end of the file, and so began to number again. New records hid behind old.
  The test of damage to the store missed it: it tore only a manifest of many records, and wrote nothing afterwards.
- Found by: `bastion-lab torture --seed 7`, in 1 of the first 8 runs of three or four minutes.
- Fix: a store with a table numbered above its next sequence number is damaged, so the replica sets it aside and catches up.
  Test: `TestStoreWithTornManifestIsDamagedOrSound`.

## A client's own calls could starve its KeepAlives

- Symptom: a session with 10,000 concurrent writes expired, once, under the race detector on a machine with about four
  times as much work as cores.
- Cause: the timer and the connection waited for the client's mutex behind every caller. We did not see the expiry again,
  but did see the delay: on two cores shared with six spinning processes, two runs had gaps of 3.2 and 3.4 s between
  renewals that are due every 0.5 s.
- Found by: `TestLoadBesideGreedyClients` in `lab/promises`, with `-race`.
- Fix: callers queue on a second mutex first. Two runs like those then had no gap above 1.5 s, the least that we logged.

## A removed replica with the longest log blocked every election

- Symptom: a cell of two removed one, the other crashed at once, and no master was elected again.
- Cause: the survivor had forgotten that the removal was committed, so it needed the other's vote. That one had an entry
  more, so it refused, and knew itself removed, so it never campaigned. Only candidates passed on such news.
- Found by: the simulator's last phase, in 2 seeds of 25,000.
- Fix: a refusal says what is committed too. Test: `TestRemovedReplicaHasTheLongestLog`.

## An overloaded fleet kept itself overloaded by reconnecting

- Symptom: `tallowmere` at scale 1, on a machine with about four times as much work as cores, lost 11,309 sessions in its
  warm-up. Half of the drivers' time went on dialling.
- Cause: a client left its proxy when a pong took 0.8 s or a renewal 3 s, gave each new connection 1 s, and forgot its
  back-off at the first renewal, however late. Overload caused moves, and moves overload.
- Found by: the main job, on a busy machine.
- Fix: a client stays while its proxy has a master, allows for the lateness of its own timers, and backs off until a renewal
  is prompt. The same run under like load then lost none. Test: `TestWhenAClientLeavesItsProxy`.

## A mass expiry deposed the master

- Symptom: when 50,000 sessions expired at once there was an election, and the dead got another 58 s from it.
- Cause: entries were bounded by bytes, and an expiry is a few bytes however much it removes. Up to 4,096 in one entry kept
  the master from its heartbeats.
- Found by: `lab/workloads/bad-day.yaml` at scale 1.
- Fix: an entry, and a tick, are bounded by the work in them. Test: `TestExpiriesAreSpreadOverEntries`.

## A client could put the wrong bytes on a proxy's shelf

- Symptom: none was seen. Other clients of that proxy would have read a file as empty, or as another written at the same revision (P4).
- Cause: in a failover both masters may answer one read. A client that used the id again after the first answer had the second
  taken for that of its new read: a `Stat` for the whole file, say.
- Found by: review.
- Fix: the old master's replies are dropped once a new one is asked. Test: `TestClientCannotPoisonTheShelfAcrossAFailover`.

## A flood of changes starved all reads

- Symptom: twenty sessions writing 256 KiB files left every read, and so every watch, waiting at the proxies.
- Cause: reads got credit only below a backlog of three entries, and changes kept theirs up to four.
- Found by: review.
- Fix: only a backlog that holds interests keeps reads back. Test: `TestFloodOfChangesCannotStarveReads`.

## A few small requests deposed one master after another

- Symptom: twelve clients that kept 128 `LockInfo` each in flight, on a lock with 10,000 holders, caused nine elections, and no write
  got through in the five seconds.
- Cause: a batch was bounded by bytes and calls, not work. One of 256 inspections took 505 ms, of 256 listings 685 ms, and of 48 changes
  that make deep parents 590 ms. An election takes 200 ms, and the proxy sends the successor the same batch.
- Found by: review.
- Fix: `master/effort.go`. Those batches take 10, 6 and 30 ms; the same flood caused no election, and the slowest write took 112 ms.
  Test: `TestSmallButDearRequestsAreSpreadOverTurns`.

## One client's acknowledgements stalled the master

- Symptom: a watcher of 49,920 names that woke from a pause in which all were written held the master's loop for 0.9 s, which is an election.
  Acknowledging in reverse order held it for 7.6 s.
- Cause: each acknowledgement scanned the session's debts, and closed the gap that it left.
- Found by: review.
- Fix: a binary search, and renewals sweep. It takes 12 ms: `go test ./internal/core/master -run none -bench AcknowledgeABacklog`.

## A flood of empty frames stopped a proxy's other clients

- Symptom: with five connections to each of three proxies sending zeros, another client got 22 writes done in five seconds; with a hundred, none.
  A goroutine for each connection had allowed 5,414 and 1,613 (one process, 8 cores).
- Cause: the poller read up to 512 KiB of each connection in turn, which can be 131,072 frames.
- Found by: review.
- Fix: it takes 16 frames or 8 KiB of a client, and leaves more to that client's own goroutine: 4,043 and 2,131 writes.
  To bound the bytes alone left 1 at a hundred connections. Test: `TestPollerDoesNotKeepOthersWaitingForAFlood`.

## A proxy held the calls of clients that had left

- Symptom: none was seen. While the master gave no credit, a client could leave 32 MiB behind with each connection, past the proxy's bound.
- Cause: the bytes were written off at once, but the client stayed in the queue of turns, and its calls with it.
- Found by: review.
- Fix: they are dropped with the connection. Test: `TestCallsOfAClientThatHasLeftAreFreed`.

## A restarted cell waited for a compaction, and lost sessions

- Symptom: in 14 restarts of a whole cell with 2 GB, three took 36 to 56 s instead of 11. The longest outlasted the grace period, and lost 9,955 sessions.
- Cause: Pebble may begin a compaction while it opens, and then waits for it; we pace compactions to 35 MB a second; and a restarted cell waits
  for all five replicas. We have this from Pebble's source and the disk's rate in that run, not from a stack.
- Found by: the runs for [contents](contents.md).
- Fix: no compaction begins until the store is open and has been flushed once. Test: `TestOpeningBeginsNoCompaction`.

## One caller could take every place

- Symptom: 4,097 silent connections from one address kept everybody out of either port until they timed out, 5 s later. One
  principal's 4,096 polls had every other's refused.
- Cause: each bound was first come, first served.
- Found by: review.
- Fix: `fair.Room`. A fixed share would have been filled by as few callers as there are shares; half of what is left takes thirteen.
  Tests: `TestOneAddressCannotTakeEveryPlace`, `TestOnePrincipalCannotFillAGateway`.

## Strangers could take a replica's last descriptor, or fill its log

- Symptom: callers with no certificate took all of a limit of 400 through the HTTP port. Fifty bad HTTP/2 prefaces made fifty lines.
- Cause: only clients were counted against the limit, and package http's complaints went round `trust.Refusals`.
- Found by: review.
- Fix: `wire/descriptors.go`, `web.complaints`. Tests: `TestCallersLeaveAReplicaDescriptorsOfItsOwn`, `TestAStrangerCannotFillTheLog`.

## A request could hold far more memory than was counted

- Symptom: none was seen but that such requests were taken. An ACL could carry a megabyte into every node that inherited it, past
  the quota of bytes, and 512 padded `Await`s were all the room that a proxy has for anybody's requests.
- Cause: protobuf keeps unknown fields, and every request was allowed the size of the largest. Also the relay counted an empty
  operation as its two bytes on the wire.
- Found by: review.
- Fix: `Request.maxSize`, `ACL.validate`, `relay.opOverhead`. Tests: `TestPaddingIsNotKept`, `TestAClientIsChargedForTheMemoryOfItsOperations`.

## Administration that went unlogged, or unasked

- Symptom: an administrator's changes to ACLs and lists left no line. Another site's page could have an administrator's browser
  take a profile. The command that `bastion --as bob lock` ran was an administrator, and so was `bastion --as bob handover`.
- Cause: each went by another way than the one that had the check.
- Found by: review. A wrong guess on the way: Go's HTTP/2 server leaves `Request.TLS` nil if a request says `:scheme: http`, which would
  have made any stranger an administrator. But package http fills it in again, and the attack failed.
- Fix: `state.administration`, `web.guard`, `BASTION_AS`. Tests: `TestAnAdministratorsChangesToRightsAreLogged`,
  `TestAdministrationIsForAdministratorsAndIsLogged`, `TestOpeningTheWholeTreeLeavesTheListsShut`.

## A client could wait on a useless proxy for longer than its lease

- Symptom: one session of 90,000 expired in a warm-up on [separate machines](separate-machines.md), with no fault, while clients were moving in their thousands.
  **We did not trace that session**, so this may not be its cause.
- Cause: each move that does not help doubles a client's patience, up to 36 s with a proxy that answers pings. The lease is 12 s.
- Found by: reading the code, after that run.
- Fix: with a sixth of its lease left and a KeepAlive unanswered, a client tries another proxy, once. Test: `TestAClientTriesAnotherProxyBeforeItsLeaseEnds`.

## Changes were shed during a failover

- Symptom: `torture --seed 201` at `cb91b5c` reported 24 violations, all of them changes that failed with `ErrOverloaded`, which it had never heard of.
- Cause: a proxy shed a client's new changes once its queue was an eighth as old as their deadlines, even if that was because the master had
  stopped. Those had every hope of being done by its successor. No promise was broken: the error says that nothing happened.
- Found by: torture.
- Fix: nothing is shed on arrival unless the master has lately taken a batch. Test: `TestCallsAreShedOnlyIfHopelessAndNeverSent`. The torture
  also had to learn the new error, and now holds it to having had no effect: see [test-review](test-review.md).

## A test's cell could lose its port to another process

- Symptom: in one run of CI, `bastiontest.Start` failed with "address already in use".
- Cause: it finds free ports, and only then listens on them. Several packages' tests do so at once.
- Fix: trying again on other ports left the same race at each restart of a replica. Now every test, in any process, takes its ports from a block
  that it holds until it ends (`internal/test/testcell/ports.go`). Test: `TestBlockIsNotGivenTwice`.

## A command's children could outlive a guardian that died as it started them

- Symptom: in one run of CI, `TestLockCommandDiesWithItsWatchers/guardian` found the command's child alive after `bastion lock` had said that it was killed.
- Cause: the guardian started the command, and only then set the tripwire and told the holder the group's number. Killed in between, it left
  nobody who could end the group. With a second's sleep put into that gap, the test failed for `guardian` and for `both`.
- Fix: the command's process begins as a launcher of ours, which waits until both are done, and then becomes the command. With the same sleep the test passes.
  The test is unchanged.

## Over HTTP too, a second guard silently replaced the first

- Symptom: a `PUT` with two `Bastion-Sequencer` headers was guarded only by the last, against P3.
- Found by: reading.
- Fix: it is refused with 400.

## A change that was shed exited as bad usage

- Symptom: `bastion put` would exit 2 if a proxy shed it, and so tell a script not to try again.
- Cause: `ErrOverloaded` came after the table of exit statuses, and what is not in that table is blamed on the input.
- Found by: reading.
- Fix: it exits 3. Test: `TestShedChangeIsNotBadUsage`.

## A proxy overran its own link in a cold start

- Symptom: tens of thousands of clients left healthy proxies while caches filled, and writes waited for them.
- Cause: thousands of connections each sent a large answer at once. The link dropped packets, and pongs, renewals and invalidations waited behind those.
- Found by: capping the proxies' links, and having each client that left report on its socket: [the runs](separate-machines.md#why-clients-left-their-proxies).
- Fix: large answers share one window. 10,837 departures became 8. Test: `TestPacerHoldsLargeFramesUntilOthersHaveArrived`.

## A client left a proxy whose answer was in its own socket

- Symptom: on starved client machines, 409 of 424 clients that left for want of a pong had bytes unread.
- Cause: the library knew of its own overload only by late timers, and sockets can wait far longer than timers do.
- Found by: the same reports.
- Fix: it asks the kernel before it leaves, on Linux. Test: `TestAClientDoesNotLeaveForAPongThatItHasYetToRead`.

## A client could make every replica that restarted stop

- Symptom: a state read back from disk had an interest that the others had not, so the next audit would stop that replica. A snapshot has the same records.
- Cause: the register's notes name a session by its token, and loading passed over those whose token was of no open session. But a token is
  64 bits of a hash of the client's own nonce and the session's ID. A birthday search found two nonces that give one token, in 14 billion hashes and 23 minutes of one core.
  The second session was loaded with the first's interests.
- Found by: reading, in a review of security.
- Fix: the end of a session that has interests is noted too. Test: `TestSessionInheritsNoInterestFromAnEndedOneWithItsToken`.

## Sixteen connections could hold up all of a proxy's reads

- Symptom: with 100 large answers for each, which one write to a watched file can bring, 197 MiB were still ahead of another client's answer after three windows.
  While over 8 MiB wait, the proxy passes on no reads at all.
- Cause: the pacer kept frames in order of arrival, and each window let only eight go.
- Found by: reading.
- Fix: a connection has one place in the queue. Test: `TestAFewConnectionsCannotKeepAnotherWaitingForLong`.

## The log took work that no quota could stop

- Symptom: a connection with no session had its first reads and its Forgets logged. A principal with a quota of 10 writes a second had 500 of 500
  deletions of nothing logged at once, and as many releases of nothing.
- Found by: reading.
- Fix: a proxy does not believe `first` until the connection's session has a lease; asking the master would undo what `first` saves. The master drops Forgets of no session,
  and slows futile deletions and releases to 100 a second. Tests: `TestNothingIsLoggedForAConnectionWithNoSession`, `TestFloodOfFutileChangesStaysOutOfTheLog`.

## After an outage, a nearly full proxy could hang up on all its clients

- Symptom: between hearing of a new master and its first renewals, every connection counted as a squatter, if the outage had outlasted the session lease.
- Found by: reading.
- Fix: none counts until the master has been followed for two seconds. Test: `TestSquattersAreThoseWithNoLiveSessionOfTheirOwn`.

## Damage in a table's filter was found only after the replica had started

- Symptom: `TestFlippedBitInAnyOneFileIsRepaired` failed at `d048c27`. The replica started, and then stopped, asking to be started again; a second start repaired it.
  It gave no wrong answer, but without a supervisor it stayed down.
- Cause: a start checks the store by scanning it, and a scan reads no Bloom filter. The first look-up by key did.
- Found by: the check from outside, whose test picks the bit at random.
- Fix: opening a store checks every block of every table. Test: `TestAStoreThatLoadsCanBeReadByKey`, which flips every sixteenth byte. The outside test is unchanged.
- Cost: with 266 MiB of tables beside 1,918 MiB of blobs, on two cores, the whole check takes 0.1 s, or 0.18 s if the kernel has none of it cached; one scan takes 1.6 s or 2.1 s.
  `go test ./internal/server/storage -run - -bench CheckAtStart -benchtime 1x -scale 1` times the check.

## `bastion lock` could lose a signal as its command started

- Symptom: a SIGUSR1 or SIGUSR2 that came in the command's first milliseconds had no effect.
- Cause: until its exec the command's process is the launcher, a Go program, whose runtime catches those and does nothing.
- Found by: reading.
- Fix: the guardian holds signals until the exec. Test: `TestSignalDuringTheLaunchReachesTheCommand`.

## An earlier release took a later one's directory for its own

- Symptom: the program at the `baseline` tag, started on the directory of a later one that had been killed, became master and said that an acknowledged file did not exist.
- Cause: entries and records had gained meanings, and the format's number had stayed 1. Only a record with an unknown key was refused, and a log has none.
- Found by: trying it. The other way round, every file and generation and a held lock were read correctly; the old clients were told that their sessions had expired.
- Fix: the format is 2, and a directory of format 1 is relabelled before its log is opened. Test: `TestEarlierFormatIsReadAndRaised`.

## A power cut while the store opened could look like damage

- Symptom: the next start could not find the manifest, and so would set the data aside and catch up from the others.
- Cause: Pebble makes a manifest, then a marker that names it, and only then syncs their folder. A disk may keep the second name and lose the first.
  It was seen only on the tests' disk, which does.
- Found by: `TestEarlierFormatIsReadAndRaised` (now `TestStartSurvivesPowerCutAtEverySync`), which cuts the power at every sync of a start, in 20 runs of 100.
- Fix: the folder is synced before a marker is made. Test: `TestManifestIsDurableBeforeAMarkerNamesIt`.

## A client's bytes passed for the log's own

- Symptom: after one file had been overwritten with imitations of frame heads, a clean restart made every replica set its data aside. A second quarantine then deleted the first.
- Cause: recovery searches bytes that clients chose, and nothing in a frame's head was secret. See [frame-secret](frame-secret.md).
- Why it was missed: every test wrote random bytes or zeros, which model a bad disk and not an adversary. The fuzzer accepted "damaged" as an answer to any input, and the simulator
  does not run the real log. The tests of quarantine looked at the fresh directory, and never at whether the old data could still be read.
- Fix: a secret in each frame, and numbered copies that are never deleted. Tests: `TestContentsInReusedSegmentsAreNotFrames`, `TestQuarantineKeepsEveryCopy`.

## The gateway gave one change another's result, and a release could be lost

- Symptom: a write was acknowledged and never made; a repeated `Acquire` was refused while its session held the lock; a lock stayed held after its `Release`. See [tickets](tickets.md).
- Cause: the cell knew a change by its number alone, `create` was a second change outside the ticket, and a release of nothing left no trace.
- Found by: an independent review.
- Why the checks missed it: the simulator and torture use the Go client, which numbers its changes correctly and cancels in the right lane. The gateway's own
  tests under faults were correct callers too, and nothing changed the tree between a call and its repeat. The first case was known, and had been written down as a price.
- Fix: fingerprints, `create` within the `Acquire`, and remembered cancellations. Tests: `internal/front/gateway/ticket_test.go`, and four mutants.

## A restored cell overlapped the old cell's clients

- Symptom: after a restore, an old holder ran beside a new one if the session lease had been raised since the backup, and old caches served values that the new cell had replaced.
- Cause: the wait was taken from the backup, and covered only locks. See [restore](restore.md).
- Why it was missed: the one test of a restore used the same leases before and after, and its old client held locks but read nothing from its cache. The simulator does not restore.
- Fix: upper bounds on leases, which a restored cell waits out before it writes or grants. Tests: the scripts `restore_writes` and `restore_locks`.

## The HTTP address ignored parts of a request

- Symptom: a `PUT` with `Content-Range` replaced the whole file with the fragment, and answered 204. So did one with `Range`, `Content-Encoding`, `If-Unmodified-Since`,
  a malformed `If-None-Match` or a condition in the query. A `GET` ignored its sequencer. Directories ignored preconditions on `GET`, and could not be deleted with one.
- Cause: the handler read the headers that it knew and let all others pass. Directories had no `ETag`.
- Found by: an independent review found `Content-Range` and the directories; the rest came from going through RFC 9110's request headers.
- Why the checks missed it: they sent only the headers that the handler was written for, and sent conditions only for files.
- Fix: such a change is refused. The RFC says to ignore `If-Unmodified-Since` where there are no dates, and `Range` on a change; we refuse them, because the caller relies on them.
  A directory's `ETag` is its generation and a hash of its listing. The listing's version would have been simpler, but no change can be guarded by it, and a listing of
  several pages has none. Tests: `TestHTTPRefusesWhatItWouldMisunderstand`, `TestHTTPDirectoriesHonourPreconditions`.

## Commands that misled, or reported success for nothing

- Symptom: `watch` printed a version under the name of generation, which `--if-generation` then refused. It fell silent once a directory had become a file, and ran on after
  its reader had gone. `acl set` took a mistyped list, and so shut everybody out. `bastion quota sett alice` printed the help and exited with 0.
- Cause: `watch` chose between the node and its listing once, at the start, and learned of its reader only from a failed write. Cobra treats an unknown subcommand as an error only at the root.
- Found by: an independent review; the subcommands by trying a mistake on each group of commands.
- Why the checks missed it: in the test of `watch` no ACL was set, so version and generation were equal, and no name changed its kind. No test mistyped the name of a list or a subcommand.
- Fix: `watch` follows both the node and the listing, and polls its output for a hangup. A missing list is refused rather than warned of, since the warning would come after access was lost.
  Tests: `cmd/bastion/watch_test.go`, `TestACLSetRefusesAListThatDoesNotExist`, `TestAMistypedSubcommandIsAnError`.

## Checks that could hide a failure

- Symptom: `TestPeakChecksItsTrials` skipped when no rate passed, which is also what a cell whose writes all fail gives. The tests of isolation and of slow disks skipped on any error
  from the code that sets them up, and that of ZooKeeper could skip in CI. Torture panicked, with no verdict and no saved history, if a lock was granted after its session had closed.
- Cause: each skip took the word of the code under test that the machine was at fault. The judge gave such a grant an end that returned before it was called, which Porcupine cannot draw.
- Found by: an independent review found the first and the last; the others came from reading every skip.
- Why the checks missed it: a skip looks like a pass, and none of the judge's example histories had an operation after the end of its session.
- Fix: the peak test never skips, and accepts a failed trial only if its figures show a slow machine. The other two ask the machine themselves. The judge's intervals are always well formed, and a
  panic while drawing only costs the page. Tests: `TestEveryFailingStoryCanBeDrawn`, `TestAPanicInTheDrawingIsOnlyAnError`.

## A leader that blocked never saw its jeopardy

- Symptom: a leader written as the README showed was frozen, woke, and served beside its successor.
- Missed because: the README's example ran with a `serve` that returned at once, and the tests asked for the state themselves. None was written as a user would write it.
- Fix: `election.Lead` and `Lock.Context` ([leading](leading.md)). Test: `TestFrozenLeaderDoesNotServeBesideItsSuccessor`.

## A guard acknowledged dropped writes, kept successors out, and admitted forgeries

- Symptom: behind middleware, an overtaken request was answered 200, and a frozen holder blocked its successor. Over gRPC an overtaken call could succeed too.
  A durable guard admitted a forged sequencer with a number that it knew, and a closed one went on admitting requests.
- Missed because: the tests served the guard bare, and looked only at what the successor got. Their one forgery had a higher number.
- Fix: see [overtaken](overtaken.md). Tests: `fence/overtaken_test.go`, `TestOvertakenCallIsNotAcknowledged`, `TestForgeryOfAKnownNumberIsRefused`, `TestClosedGuardAdmitsNobody`.

## An evicted session was granted locks

- Symptom: a waiter that had been evicted won an election, and published itself.
- Missed because: every test evicted a holder, and the simulator evicts nobody. No promise was broken, so no checker could object.
- Fix: eviction withdraws the session's waiting claims, and it is refused new ones. Test: the script `evict_waiter`.

## Letting go could stop half way, or report a success that it had not had

- Symptom: `Resign` kept the lock if the leader's file had already been deleted. A second `Close` cut the first short, and both returned nil, as did a `Close`
  whose grace period ran out. `Expired` was documented as if the cell had ended the session.
- Missed because: the tests let go once, of a state that only the recipe had touched, and never compared the result of an unanswered `Close` with the cell.
- Fix: a file that is no longer the session's counts as deleted, and every `Close` reports whether the cell confirmed the one attempt.
  Tests: `TestResignationReleasesTheLockWhateverBecameOfTheFile`, `close_test.go`.

## `Dial` failed as a long outage ended

- Symptom: after an outage of a minute, `Dial` returned `ErrExpired` though its context had time left.
- Cause: the grace period was counted from the first request, like the leases, so the session was opened already expired.
- Missed because: no test began to dial more than a lease and a grace period before the cell came up.
- Fix: the first grace period starts with the answer. Test: `TestSessionThatOpensLateRenewsRatherThanExpires`.

## `group.Watch` shared a slice with its caller

- Symptom: a caller that shuffled the list was told of changes that had not happened, and one that edited it could miss a change.
- Missed because: the tests only read the list.
- Fix: the caller gets a copy. Test: `TestWatcherMayChangeTheListThatItIsGiven`.

## Good disks could not be used without a master

- Symptom: with three logs damaged, nothing could read the other two disks. Also, `backup -` made a file named `-`.
- Why it was missed: every fault test keeps damage to a minority, which is what the promises assume. The runbook's answer for worse was to restore an older backup, and its test did just that.
- Fix: `bastion backup --data`; see [restore](restore.md). Tests: `internal/ops/admin/salvage_test.go`, and two new scenes in `TestRunbook`.

## A name was taken for an identity

- Symptom: two masters and lost writes after an operator used a name again, copied a directory, or left a replica of an earlier cell running. A disk that went back to when
  it was the only voter took over a cell of five.
- Missed because: every check had one process for each name, and one cell. The simulator and the package's tests even indexed replicas by name, so the faults could not be
  expressed. Torture gave each new member a fresh name. The journal noted the small past membership as not covered, and nothing followed from that.
- Fix: see [identity](identity.md). Tests: `internal/core/consensus/identity_test.go`; the simulator and torture now have an operator who makes mistakes.

## A change of membership with two bad disks lost a write

- Symptom: after a removal and an addition, two rolled-back disks elected a replica under the old membership alone.
- Missed because: the model had no changes of membership. The simulator only went from five members to six and back, where adjacent majorities overlap more,
  and torture allowed only one bad disk during a change.
- Fix: elections and commits need a quorum in both memberships. Tests: `TestElectionNeedsBothMemberships`, `TestChangeOfMembershipIsCommittedInBoth`.

## `member remove` of a mistyped name succeeded

- Missed because: the request must be safe to repeat, and the tests asked only that. A repeat and a mistake look alike to the master.
- Fix: the command first sees that the name is a member's.

## A rolling upgrade lost acknowledged writes

- Symptom: old followers applied a newer master's entries differently, outvoted the upgraded replicas in an audit, and had them set aside.
- Cause: what an entry meant depended on the program that applied it. Unknown fields were ignored, and the audit took any majority to be right.
- Why the checks missed it: the simulator, torture and the runbook's test all ran one program on every replica. The runbook's "upgrade" replaced that program with itself.
- Fix: [a version for the cell](versions.md). Tests: `TestRollingUpgradeUnderLoad`, `TestCarelessReleaseHaltsAndLosesNothing`, and `internal/test/compat`.

## Replicas that could not agree went on serving

- Symptom: two replicas served a file that three denied, with one line at INFO and a healthy status.
- Cause: an audit acted only when a majority shared a hash. Otherwise it wrote a notice, and only once every replica had answered.
- Why the checks missed it: the only test damaged one replica of three, with all three up, which always leaves a majority.
- Fix: the cell halts if no majority can agree, and a replica that is outnumbered does not serve. Tests: `TestCellHaltsIfNoMajorityCanAgree`, `TestOutnumberedMasterStopsServing`.

## Parts of a job ran on without the lock of `bastion lock`

- Symptom: a daemon, a step under timeout(1), the job of a nested lock and a set-uid program were neither stopped nor killed, and `bastion lock` could exit 0.
  After a long freeze of the guardian, the holder blocked on its socket and stopped nothing.
- Cause: the job was taken to be one process group, the result of `kill` was ignored, and nothing acted for a frozen guardian but the holder.
- Found by: an independent review. Every test's job stayed in its group and kept its user. The documents listed both as limits, so no test asked how
  often a script crosses them. The test of a frozen guardian lasted seconds, and the socket takes minutes to fill.
- Fix: [lock-descendants](lock-descendants.md). Tests: `cmd/bastion/descendants_linux_test.go`, which tries each fault on each way of leaving the group.

## `bastion lock` and `elect` disturbed the shell around them

- Symptom: a passing jeopardy ended a locked interactive shell, and ^C did not stop the calling script. With nobody reading stderr, jeopardy killed `bastion lock`.
  `elect` went on leading after its reader had gone. SIGTERM did not end `bastion lock` while the command's exec hung.
- Cause: the terminal was not given back before the job continued, and only the command's group received the ^C. SIGPIPE was fatal, a closed output was noticed
  only at the next write, and signals were held for the exec without a time limit.
- Found by: an independent review, which compared with flock(1). The tests of the terminal had no jeopardy, and the tests of jeopardy had no terminal. The test of ^C
  trapped SIGINT in the script, and so could not see that none came. Every test read all of the output.
- Tests: `TestInteractiveShellSurvivesJeopardy`, `TestControlCStopsTheScriptAroundALock`, `TestLockSurvivesJeopardyWithNobodyReadingItsMessages`,
  `TestElectResignsWhenItsReaderLeaves`, `TestSIGTERMEndsALaunchThatHangs`.

## A redialled client joined another cell, and `Lead` gave up too soon or never

- Symptom: `Redial` opened a session in another cell of the same name, failed on a stranger's certificate, or looked for a replaced cell for ever.
  `Lead` returned when a rate of writes refused it, and `Dial` when its new session expired.
- Cause: `Redial` and the cell's id were written at the same time, and neither knew of the other. Every error but an expiry was taken to be final.
- Found by: [an independent review](runs/review-leading.md). No test of the client had two cells, and no test of an election had a rate of writes.
- Tests: `redial_test.go`, `TestLeadOutlastsARefusalForItsRateOfWrites`.

## An overtaken request was still acknowledged

- Symptom: status 200 behind middleware that hides the connection and recovers from panics, and success for a gRPC call whose context had timed out.
- Cause: each of the two ways to break a response covered for the other's failure, but not for both. `grpcfence` read the context's cause, which is set only once.
- Found by: the same review. The tests tried one kind of middleware at a time, and had no interceptor outside the gRPC guard.
- Tests: `TestResponseThatIsCutShortDoesNotLookWhole`, `TestOvertakenCallWhoseContextHadEndedIsNotAcknowledged`.

## Salvage chose the wrong copy, or read too little of the right one

- Symptom: the runbook restored an old copy from quarantine, or would have chosen an earlier cell's. One unreadable block cost the rest of a log.
  A report missed a lost term, and status advised waiting when only salvage could help.
- Cause: every copy was taken to be a prefix of one history, and damage was taken to be wrong bytes rather than a refused read.
- Why the checks missed it: each test salvaged copies of one moment of one cell, and made its damage by changing bytes.
- Fix and tests: [the review](runs/review-storage.md).

## What an audit had found was forgotten, or never settled

- Symptom: a replica that was outnumbered served again 13 s later. Two replicas of three stayed in doubt for good after digests were lost.
  Two unnamed builds passed for one release, and changes to rules that the corpus never ran passed for compatible.
- Cause: a doubt was dropped with the record of its audit, and a master in doubt proposed no more audits.
- Found by: [an independent review](runs/review-upgrade.md). Every test's state fitted in one audit, so each audit found the damage again.
  Every test of two programs gave the second a name. The corpus was checked for using every field, and not for running every rule.

## The gateway dropped a field that it did not know, and misreported what a call had done

- Symptom: over gRPC, a change with a field from a newer schema took effect without it. An `Acquire` that had taken the lock failed with `OVERLOADED`.
  Every one of several concurrent PUTs got 201, and a directory's current ETag got 412.
- Cause: the gateway builds a new change from the fields that it knows, so the cell's check never saw the others. The other three reported the result of
  one step (a second connection, a look before the write) as that of the whole call.
- Found by: [an independent review](runs/review-gateway.md). Unknown fields were tested in JSON and in frames only. No test refused a call's second connection,
  raced PUTs without preconditions, or sent a full directory its own ETag.
- Tests: `TestAChangeWithAnUnknownFieldIsRefused`, `TestAnAcquireThatTookTheLockNeverSaysThatItDidNothing`,
  `TestHTTPTellsOnlyOneWriterThatItCreatedAFile`, `TestHTTPDirectoriesHonourPreconditions`.

## A job outran its guardian, or was not continued

- Symptom: a job that continued itself, forked fast or was hidden in `/proc` ran beside the next holder, once with exit status 0. script(1) hung after a jeopardy.
- Cause: the guardian trusted that a stopped job stays stopped, that a continued one stays running, and that `/proc` shows all of it for long enough.
- Why the checks missed it: each test had one difficulty, in a small job of `sh` and `sleep`, on a plain `/proc`.
- Fix and tests: [the review](runs/review-guard.md).

## A replica that restarted with its log at the bound never served again

- Cause: a full log refused votes, heartbeats and snapshots as well as entries. The commit index is not saved, so after a restart the replica could not learn that its entries were committed, and so could never drop them.
- Missed because: the bound is over 128 MiB whatever the settings, which no random history reached, and the directed test of it did not restart.
- Fix: only committed entries count toward the bound, and a full log refuses only entries. Tests: `internal/core/consensus/backlog_test.go`.

## A new client could be led to another cell

- Symptom: `bastion --cell B1 put` succeeded, and the file was in another cell of the same name. B1 had no master, and one of its members' addresses had passed to that cell.
- Cause: a client kept to a cell's id only once it had a session. Until then it called the addresses that it had learned from B1 with only the cell's name.
- Found by: torture's restored cell ([the runs](runs/torture-operator.md)). No test had let a client without a session meet both cells.
- Fix: a learned address is called with the id of the cell that named it. Test: `TestNewClientIsNotLedToAnotherCell`.

## Watches overflowed their own connection, and interests leaked

- Symptom: one write to a large file with hundreds of watchers cost their client its lock. A client that went through many names could soon cache and watch nothing.
- Cause: each watch had a read of its own, outside any window. Removals of interest were dropped when there were many, and lost in faults.
- Found by: an independent review. Tests of fan-out had many clients with one watch each, and the simulator's clients have a few watches and a few names.
  A leaked interest breaks no promise until there are 65,536, and no test counted what the cell held after a client had dropped thousands of entries.
- Fix: [watch-bounds](watch-bounds.md). Tests: `TestWatchesOfOneNameShareOneRead`, `TestAnswersInFlightFitInTheProxysQueue`, `TestEveryDroppedEntryLosesItsInterest`.

## Revocation was not final

- Symptom: whoever had a proxy's `ticket.key` could open an administrator's session, and kept it after the proxy was revoked. An expired proxy's key worked
  for good. A revoked administrator's name, issued again, was an administrator.
- Cause: a resumed connection was checked against the certificate in its ticket, which the forger chooses, and not against the secret that sealed the ticket.
  The rule "only a client resumes" looked at the kind of connection, and not at the certificate's role. `certs issue` copied the role of a revoked certificate.
- Found by: an independent review. The test of forged tickets tried the servers' and operators' protocols, and not an administrator on the clients' protocol.
  The test of a revoked server tried only new connections. No test let a server expire, or issued a name after revoking it.
- Tests: `TestAForgedTicketMakesNoAdministrator`, `TestRevokingAProxyEndsWhatWasForgedWithItsKeys`, `TestAnExpiredProxyForgesNoTicket`,
  `TestARevokedNameLosesItsRole`. [revocation.md](revocation.md) has the design.

## An audit was judged by the wrong voters, and a doubt ended before its session was audited again

- Cause: the voters were read after the whole batch of entries had been applied. The place that the audits had reached among the sessions was known only to the master.
- Missed because: no test of audits changed the membership, or had more sessions than one audit covers.
- Fix and tests: [the review](runs/review-identity-2.md).

## Reads that the master held starved other watches, or escaped their window

- Cause: the window for watches' reads assumed that a held read is soon answered, and that a cancelled one costs nothing more.
- Missed because: the simulator's clients have three watches, and the tests of the window answered every read at once.
- Fix and tests: [the review](runs/review-revocation-and-watches.md).

## The simulator charged a whole timeout for a dial to a paused proxy

- Symptom: seed 948 at `a53d2a6` lost a session though only replicas had failed. A client dialled a proxy twice just before it woke, and was silent for its whole 2 s lease.
- Cause: the simulator's, not the product's. A real kernel accepts the connection, and the process answers when it wakes.
- Fix: a simulated dial now waits for that, up to the same timeout. No oracle or limit changed.

## A master that restarted at once was called a copy

- Symptom: a false line in the log and in status, with no other effect. An independent review saw it in the simulator's traces.
- Missed because: the tests asked that copies be reported, and never that nothing else is.
- Fix: a replica reports a copy only once it has heard both runs in turn. Test: `TestMasterThatRestartsAtOnceIsNotTakenForACopy`.

## Two faults in the simulator's check of recovery

Three of 60,000 seeds at `8100487` did not recover. Neither cause was in the product.

- Seeds 17471 and 20717 expected service from the proxy inside an empty replica that was no member, and on which no master had called. Such a replica belongs to no cell, and serves only status.
  To excuse that proxy was not enough, as an independent review pointed out: in one seed it was the clients' only way in. It is now started by itself, even where the cell must otherwise recover unattended, and must find the master like any other.
  Real clients then needed no such help, since they followed that replica's addresses. That was [a bug](bugs/client-led-to-another-cell.md).
- In seed 57564 a replica that was vouched for was then proven by the admission that it already had. The simulator missed that, went on counting its disk as bad, and so its operator
  never started a missing learner. It now notices, which also resumes the check of P7 for that replica.

## Overwrites filled the disks, and every replica died at each start

- Symptom: an independent review overwrote files, within its quota, on disks four times their size. All replicas exited for lack of space, and again whenever they were started.
- Cause: nothing bounded the files, the old values in the store or the log by the size of the disk, and any failed write was fatal.
- Fix: [disk-space](disk-space.md). `TestFullCellRefusesGrowthAndDoesAllElse` and `TestCellWhoseDisksWereFilledRecoversByItself` run on small file systems.

## A start that zeroed 16 GiB

A test in which a driver must start on time failed in 3 runs of 10. `hugepage.Reserve` allocates the whole heap at once and counts on Go not to touch it.
But Go zeroes all of an allocation that begins in pages which have been used, and whether it does so begin depends on where the heap happens to end.
A replica could therefore spend many seconds, and 16 GiB, on starting. A smaller allocation now takes those pages first, with the collector off. In a small program that does the same, 16 starts of 300 zeroed the allocation before, and none of 1,000 afterwards.

## An audit's doubt came back

A replica that has halted repeats its digests. Each repeat made another replica doubt its state again, though later audits had ended that doubt, so that it
served only between repeats. `TestDoubtEndsByLaterAudits` looked at one moment, and passed until the timing of elections changed. A repeated digest is now ignored.
## A lock's record, a session's end and ephemeral lists each stopped the cell

- Symptom: 512,000 shared claims made a record of over 16 MiB, at which every replica panicked, and again at each start. The end of a session with
  thousands of claims took seconds. The expiry of a session with 80 large ephemeral lists deposed one master after another.
- Cause: each thing had a limit, but nothing bounded their product in one entry or one record.
- Found by: an independent review.
- Fix: see [work](work.md). Tests: `internal/core/master/steps_test.go`.

## A page of lanes was saved differently at different replicas

- Symptom: the simulator found that replicas' records differed, in a few seeds of 1,500. It never reached the main branch.
- Cause: a page was saved with its unused lanes, and so grew when a later page was first used, without being marked as changed.
- Fix: a page is saved up to its last used lane. The 300 seeds of `make test` do not stand in for a longer run after a change to records.

## A replica that was killed while it formatted its disk set the pieces aside

- Symptom: `TestLoadThroughCombinedFaults` found a `quarantine/` of 32 bytes on a replica that had been killed 140 ms after it started on an empty disk, on a very busy machine. That raises an alert that only an operator can end.
- Fix: `Format` removes a log that was never opened, and the first store beside it. Test: `TestInterruptedFormatSetsNothingAside`.
## One tenant could starve another

An independent review filled the master's room for changes, and then that for waiting reads, from within a small quota. With no rights at all it filled a
follower's memory with interests in long names. [shares.md](shares.md) has the mends. Two smaller faults went with them: removals of interests that did not exist were logged, and charged
to no rate; and the library gave a cancelled read's place in its window to another while the cell still held the first.

## A master that could not reach the proxies expired every session, and handovers kept a dead holder's lock

- Cause: the master took all silence for the client's, and a handover passed on only the failover's grace period.
- Found by: cutting a master off from the proxies under load, and by handing over every 10 s.
- Fix: see [session-leases](session-leases.md). The simulator then found that frequent handovers also kept an expiry waiting for the dead client's own cache.
## A large frame on a slow link was sent again for ever

- Symptom: a commit of 1 MB never finished at a round trip of 200 ms.
- Cause: only whole frames counted as signs of life, and the client's ping waited behind its own frame.
- Found by: an independent review.
- Fix: see [paths](paths.md). Test: `TestLargeFramesCrossASlowLink`.

## Adding a member to a cell that had moved stopped it

- Symptom: after a move to new addresses, `member add` left every process up and none serving.
- Cause: the log kept the old addresses. The new member reported them, and proxies dropped their working links on its word.
- Found by: an independent review.
- Fix: see [paths](paths.md#a-cell-that-has-moved). Test: `TestAMovedCellTakesANewMember`.
## A master resigned among disks that were all slow

- Symptom: with every sync slower by a random 150 to 450 ms, the master sometimes resigned because "its disk is far slower than the others'".
- Cause: it counted its disk as lagging whenever that finished 67 ms after the others had committed an entry, however long they had taken.
- Found by: the simulator's [liveness seeds](runs/simulator-liveness.md), in 2 of 1,500.
- Fix: the disk must also take twice as long as the others did. Test: `TestMasterWhoseDiskIsLittleSlowerThanTheOthersStays`.

## A client stayed with a proxy that had told it that it had no master

- Symptom: a client waited over 5 s at a proxy that could not send to the cell, though another proxy was serving.
- Cause: the news shortened the client's patience, and so moved its deadline into the past. It took that for a late timer, the sign of an overloaded machine, and allowed the proxy up to 4 s more.
- Found by: the simulator's liveness seeds, in 2 of 1,000 that had only cuts.
- Fix: the time to leave is never earlier than the last frame. Test: `TestAClientLeavesAtOnceIfItLearnsLateThatItsProxyHasNoMaster`.

## A master that could not commit stayed in office for ever

- Symptom: with the master's connections for entries stuck, nothing was served, there was no election, and status said that the cell could take two more failures.
  The same happened if the only majority that the master reached included a stuck disk.
- Cause: replies to heartbeats kept the master in office and its followers loyal. They need no disk, and have a connection of their own.
- Found by: an [independent review](runs/review-master-lease.md).
- Fix: a master resigns when an entry that some voter has synced does not commit within 2 s. Tests: `internal/core/consensus/stall_test.go`.

## Two sick replicas passed the mastership back and forth

- Symptom: with reads of the store hanging on two replicas of five, the term rose by over 300 in 7 s, and no read was answered.
- Cause: each resigned to the follower with the longest log, and a tie went to the first by name, which was the other.
- Found by: the same review.
- Fix: a replica that has resigned as sick is the last choice for 10 s. Test: `TestMastershipReachesAReplicaWhoseReadsWork`.
## A replica that was stopped while its disk was full lost its proof

- Symptom: with one replica of three down, the other two ran out of room and were stopped with SIGTERM. Given room and started again, they waited for a vouch. SIGKILL would have cost nothing.
- Cause: a write that stops waiting for room returns an error, and every error of the log erased the proof.
- Fix: that error is `storage.ErrStoppedWaiting`, and erases nothing. Found by [review](runs/review-witness.md). Test: `TestMajorityThatWasStoppedOnFullDisksServesOnceItHasRoom`.

## A restarted replica that campaigned called itself ready

- Symptom: if no master reached it within an election timeout of its start, its state went from `behind` to `candidate`, which counts as caught up.
- Fix: it stays `behind`. Found by [review](runs/review-witness.md). Test: `TestRestartedProcessThatCampaignsIsStillBehind`.

## `bastion dev` started its proxies before there was a cell

- Symptom: `TestACellInTLS` failed once on a proxy's warning. A proxy warns after 2.5 s without a master, and a cell cannot form until its slowest founder listens.
- Fix: the proxies start once the replicas serve. `TestACellInTLS` is as it was. Test: `TestDevStartsItsProxiesOnceTheCellIsUp`, which delays one founder.
## Regular handovers kept a restored cell from granting locks

- Symptom: with a change of master every 50 s, a restored cell never granted a lock.
- Cause: each master counted the 3 minutes from when it took office.
- Found by: an [independent review](runs/review-session-leases.md).
- Fix: each replica counts from the first entry of the restored cell that it applies. Test: the script `restore_handovers`.

## A handover started again a lock-delay that had just ended

- Symptom: a master whose log had stalled handed over just after a lock-delay of 30 s had run out, and the next holder waited 30 s more.
- Cause: a delay left the list of those running when its end was queued, so the note lacked it though the log did too.
- Found by: an [independent review](runs/review-session-leases.md).
- Fix: it is passed on, with nothing left, until its end is applied. Test: the script `handover_dead_holder`.

## A connection that a client had left renewed its session at every handover

- Symptom: with a handover every 5 s, a dead holder kept its lock for as long as its proxy kept that connection.
- Cause: renewals go to a session's newest connection. So the last KeepAlive of an older one stayed unanswered, and the proxy sent it to each new master.
- Found by: the same review.
- Fix: a proxy repeats only the KeepAlive of the connection that would get the answer. Test: the script `handover_dead_holder`.
## A session that had ended could still pass a check of its sequencer

- Symptom: an expired holder's ephemeral files had gone, yet its sequencer passed a check and guarded a write (P3), until a later step reached its claim.
- Cause: a large session ends over several entries, and a sequencer was good for as long as its claim existed.
- Found by: an independent review, by reading; then by the simulator, in 3 seeds of 300, once it had small steps and its model had the rule.
- Fix: no sequencer stands once its session has begun to end. Test: `TestSequencersAreStaleFromTheFirstStepOfAnEnd`.

## Replicas that were stopped on full disks lost their proofs

- Symptom: three replicas that were waiting for room were stopped with SIGTERM. Two came back with room, and did not serve. Had they been killed, they would have.
- Cause: the stop ended the wait with the write's error, and any error of the log erased the witness's proof.
- Found by: an independent review.
- Fix: a write that only stopped waiting keeps the proof. Test: `TestMajorityThatWasStoppedOnFullDisksServesOnceItHasRoom`.

## A session at its principal's share of memory could neither write nor release

- Symptom: after one change had timed out, every later one did, though it was the only one in flight. And a release could wait for ever, and so could the lock's next holder.
- Cause: the master keeps a change waiting if its lane is new. The client reused the lane that was freed last, which was that new one. A release was held to the same rule once the share had shrunk, though it frees more than a lane takes.
- Found by: an independent review, from seeds that did not recover when the simulator was given a very small pool.
- Fix: the client takes the lowest free lane, and a release may add eight lanes. Tests: `TestChangeTakesTheLowestFreeLane`, `TestReleaseInANewLaneGoesOnFarBeyondTheShare`.

## Two steps of the loop had no bound

- Symptom: the end of a save of 500,000 files held the loop for 223 ms. A replica that was catching up applied all of 2,076 entries at once, and each may be a millisecond of work.
- Cause: the first dropped every saved file from memory. The second was bounded only in bytes.
- Found by: their author, by reading; reproduced in an independent review.
- Fix: 4,096 files, and 32 entries, at a time. Tests: `TestContentsOfALargeSaveSpillInParts`, `TestFollowerThatCatchesUpAppliesFewEntriesAtATime`.
## The cap could be passed without end

- Symptom: one client's files took 5.5 times the cell's cap.
- Cause: a change that deleted an ephemeral file and wrote an ordinary one added nothing, so what had been borrowed from the reserve was kept, and could be borrowed again.
- Found by: an independent review, which also found that floods and stalled HTTP/2 streams starved other tenants.
- Fix: see [the review](runs/review-bounds.md). Tests: `internal/core/state/cap_test.go`, `lab/hostile`.

## A client lost its session dialling replicas that a firewall hid

- Symptom: its only proxy was cut off from the cell for 30 s, well within the grace period, and the session expired.
- Cause: it tried every learned address, for up to 8 s each, before it tried its proxy again.
- Found by: an [independent review](runs/review-paths.md).
- Fix: after a long timeout at a learned address it tries the given ones. Test: `TestAddressesThatLeadNowhereDoNotKeepAClientFromItsOwn`.

## A move that was logged in part left a majority with no master

- Symptom: three replicas of a moved cell were up and proven, and elected nobody. A moved replica of an older release was cut off for good.
- Cause: a replica whose own new address had been logged went by the log for the others too, whose addresses there were still the old ones.
- Found by: an [independent review](runs/review-paths.md).
- Fix: a move is logged whole or not at all. Tests: `TestAMoveIsLoggedWholeOrNotAtAll`, `TestAMovedCellFindsTheReplicasThatStartLate`.

## A proxy that froze twice held its clients for 4.7 s

- Symptom: a hang cost 4.7 s, and not 0.4 s, if it came just after a short freeze.
- Cause: the pings that had piled up during the freeze made the proxy say that it was busy, and clients wait 4 s longer for a busy one.
- Found by: an [independent review](runs/review-paths.md).
- Fix: those pings do not count. Test: `TestPingsThatPiledUpWhileTheProxyWasFrozenDoNotMakeItBusy`.

## Searches for another proxy had no brake

- Symptom: a busy client of a proxy that was cut off began a search at every pong, and one that moved by searching never backed off.
- Cause: each pong replaced the search under way, and only leaving a proxy outright counted as a move.
- Found by: an [independent review](runs/review-paths.md).
- Fix: a search has a second to finish, and its move counts. Tests: `TestPongsDoNotKeepRestartingASearch`, `TestAClientSearchesLessSoonWhileMovingDoesNotHelp`.
## A session behind a proxy that had just been deaf got no grace period

- Symptom: a proxy heard nothing from the master for 2.5 s. Its client, with a lease of 3 s, went to a proxy that was cut off too, and was expired at the end of its lease.
- Cause: any batch began a new contact once the last was broken. A KeepAlive that arrived in the break's last 1.5 s was thus counted as made through a proxy that answered.
- Found by: the simulator, in one seed, during an [independent review](runs/review-session-leases.md).
- Fix: only an answer to a heartbeat begins a contact. Test: the script `contact_one_way`.

## A new member was given the address of the removed one whose name it had

- Symptom: `member add r1=NEW`, just after `member remove r1`, never finished, and a second try said that "r1" and "r1" clash. The log had r1 at the old address.
- Cause: the master moves a member when a majority's `--members` lists agree with the member's own. It kept those lists by name for a second, so the removed member's list spoke for the new one.
- Found by: [torture](runs/torture-liveness.md), in `reuse_name`.
- Fix: a list counts only for the member id that sent it. Test: `TestARemovedMembersListDoesNotSpeakForItsNamesake`.

## A new client took up to 8 s to find a cell that was serving

- Symptom: with two replicas or both proxies cut off, `Dial` and a first call took 6 to 8 s, against P10.
- Cause: only a client with a session acted on the news that its server was cut off. One without waited 1.5 to 3 s at the first such server, and twice as long at the next.
- Found by: torture's first run of [trials](runs/torture-liveness.md), in 3 of 27.
- Fix: it has nothing to keep, so it leaves at once. Test: `TestAClientThatIsOpeningLeavesAServerWithNoMasterAtOnce`.

## A proxy never found a cell whose members had all been replaced while it was away

- Symptom: it had no master until it was restarted.
- Cause: once it had met the cell, it dialled only the members that it had last heard of.
- Found by: the [simulator](runs/simulator-liveness.md), in 1 of 4,000 seeds.
- Fix: while it has no master it asks at the addresses that it was given. Test: `TestAProxyThatMissedTheReplacementOfEveryMemberFindsItsCell`.

## A proxy that could hear the cell but not send to it kept its clients for nearly 5 s

- Cause: it counted itself cut off only if it heard no replica, and replicas report unasked.
- Found by: the simulator's liveness seeds, whose longest waits these were.
- Fix: while the master is silent it pings the followers too, and does not count one that has left pings unanswered for 600 ms. Test: `TestAProxyThatHearsTheCellButIsNotHeardIsCutOff`.

## A proxy that was left with a minority kept its clients for 7 s

- Symptom: with a proxy and one replica parted from the rest, its clients waited 5 to 7 s, and those with a lease and a grace period of 3 s each lost their sessions, against P10.
- Cause: a proxy on its own counted itself cut off only if it heard no replica. Its clients left for want of a renewal, and those that had been given only its address went straight back, with twice the patience.
- Found by: torture's [trials](runs/torture-liveness.md), in `partition`.
- Fix: to hear only a minority is to be cut off, unless other proxies have no master either. Test: `TestAProxyThatIsLeftWithAMinoritySendsItsClientsAway`.

## A client that was short of CPU hung up on its own renewals

- Symptom: on a starved machine a few of 9,000 live sessions expired, with no fault in the cell.
- Cause: a timer that ran seconds late took the client's own delay for the proxy's silence. The client left with renewals unread, and was too slow to connect again in time. Also, only the timer sent KeepAlives.
- Found by: the main job beside spinning processes; an [independent review](runs/review-starved-clients.md) found the cause.
- Fix: a client that has stalled, or has bytes to read, stays, and any step sends a KeepAlive that is due. Tests: `TestAClientThatStalledRenewsWhereItIs`, `TestAClientDoesNotLeaveForARenewalThatItHasYetToRead`, `TestAKeepAliveThatIsDueDoesNotWaitForTheTimer`.
## Clients stayed with a replica whose link passed only small packets

- Symptom: a master whose link dropped large packets, or was narrow beside a flood, was replaced in time. But clients of its own proxy waited 8 to 27 s (P10).
- Cause: that proxy still had answers to its pings, so it never said that it was cut off. Its clients took the delay for a busy master's, and those that gave up came back to it.
- Found by: the long form of `TestLoadAsShipped`, in an [outside check](runs/outside-check-failover.md).
- Fix: a replica's own proxy sends its clients away once it has waited 2 s for a master that others have, or for one to take a batch of its calls. Tests: `TestNewLinksDoNotHideThatCallsAreStuck`, `TestAReplicaThatAloneCannotReachTheMasterSendsItsClientsAway`, `TestAReplicaWhoseCallsAreStuckSendsItsClientsAway`.

## Clients stayed with a stand-alone proxy whose link passed only small packets

- Symptom: they waited 5 to 8 s, and if only answers were dropped then 41 s or more (P10).
- Cause: each new link to the master worked until it carried a large frame, so the proxy never lacked a master.
- Found by: the first from reading, and the second by the test written for it. See [leaving](leaving.md).
- Fix: a proxy whose last five links have each failed within a second counts as cut off. Tests: `TestClientsLeaveAProxyWhoseLinkPassesOnlySmallPackets`, `TestAProxyWhoseLinksKeepFailingSendsItsClientsAway`.

## Clients of proxies that all reached one minority found the majority only by luck

- Symptom: the last of twelve was served after 5 to 8 s (P10).
- Cause: a search tried one replica, drawn at random, every 2 s.
- Found by: reading, which [blamed the wrong rule](leaving.md#proxies-that-all-reach-only-one-minority).
- Fix: the proxy names the replicas that it cannot reach, and a search tries them all. Tests: `TestOneSearchFindsTheReplicaThatTheProxiesCannotReach`, `TestClientsLeaveProxiesThatAllReachOnlyOneMinority`.

## A firewalled client took 8 s to notice that an outage was over

- Cause: it was waiting for a dial whose packets the firewall dropped (P10).
- Found by: an [independent review](runs/review-paths.md).
- Fix: while a dial has no connection, the given addresses are tried beside it. Tests: `TestAFirewalledClientIsServedSoonAfterAnOutage`, `TestASlowHandshakeIsNotOverlapped`.

## A master that could not commit was elected again, for ever

- Symptom: with its entries lost and its heartbeats late to half of its followers, a master stepped down every 2.4 s and won the next election each time. Nothing committed (P10).
- Cause: the entries that it could not send gave it the longest log, and it campaigned before the others had all heard that it was gone.
- Found by: `TestRandomSicknesses`, which found [four more ways](several-faults.md) to miss P10's 5 s.
- Fix: for 10 s it lets the others campaign first. Test: `TestMasterWithSeveralFaultsIsReplacedInTime`.

## Status did not say that a cell had lost too many disks during a removal

- Symptom: a replica said for ever that it was waiting for one with a longer log, which could not be elected either.
- Cause: it explained only the first membership in which it had no quorum.
- Found by: the simulator's [seed 205625](runs/sweep-failover.md).
- Fix: it [goes on to later memberships](several-faults.md#status-when-a-disk-is-lost-during-a-removal) if the longer logs have them too. Test: `TestStatusWhenADiskIsLostDuringARemoval`.

## Edits of a listing named entries that the caller had no right to

- Symptom: a caller that claimed to know an old version was sent the names of entries that had come and gone since, also from before it could read the directory (A1).
- Cause: the proxy sent each step's edits as they were, and the master checks only the right to the present version.
- Found by: an [independent review](runs/review-busy.md).
- Fix: a blank takes the place of such an entry. Test: `TestEditsNameOnlyEntriesOfTheListingThatTheyLeadTo`.

## Busy names delayed the watchers of other names

- Symptom: an event came up to 2 s late to a client that watched many busy names, and up to 1 s late beside another name's large fan-outs (P11).
- Cause: the held reads of busy names filled the client's window until its next KeepAlive. And the master's budget for fan-outs put off the small as long as the large.
- Found by: the same [review](runs/review-busy.md).
- Fix: a poll waits at most 100 ms for room, and watchers are put off in proportion to their number. Tests: `TestWatchesOfManyBusyNamesDelayNoOther`, `TestLargeFanoutsDoNotDelayTheWatchersOfASmallOne`.

## Older clients could not have a busy name cached again

- Cause: only reads that named the present version were counted, and an older client keeps no version that it may not cache (P12).
- Found by: the same [review](runs/review-busy.md).
- Fix: every read that asks for leave to cache is counted. Test: `TestReadsOfOldClientsLetABusyNameBeCachedAgain`.

## The end of a Python session revived an old answer

- Symptom: a read that was waiting when its client was closed, or its session was ended, returned a value from before an acknowledged write (P4).
- Cause: an entry's generation is its own count of invalidations plus the cache's. The end of a session replaced the cache, which set the second count back, and the sum could again equal that of a voided answer.
  The Go client looks the entry up again by name, and finds none.
- Found by: an [independent review](runs/review-python.md).
- Fix: the cache is emptied, and keeps its count. Test: `test_the_end_of_a_session_revives_no_answer`.

## A thread released another's tooz lock

- Symptom: after a session was lost and another thread took the same lock object, the first thread's `is_still_owner` was true, and its `release` ended the other's grant.
- Cause: the object kept one list of grants, and used the latest whoever asked.
- Found by: the same [review](runs/review-python.md).
- Fix: a thread that has grants of its own uses only those. Test: `test_a_thread_that_lost_a_lock_neither_owns_nor_releases_the_grant_of_another`.

## Closing a Python client from a signal handler could hang

- Cause: the interrupted thread held a log handler's mutex, the driver's thread waited for that in order to log, and `close` waited for the driver with no limit.
- Found by: the same [review](runs/review-python.md).
- Fix: that wait is bounded. Test: `test_a_close_that_interrupts_logging_does_not_wait_for_ever`.
## Clients were sent only to a replica that was down

- Symptom: behind a proxy whose link dropped large packets, and with one follower down, a client's searches tried no living replica (P10).
- Cause: the proxy named the replicas that it could not reach, though they were too few to have the master.
- Found by: an [independent review](runs/review-failover.md).
- Fix: it names them only if they are half or more. Test: `TestAProxyWhoseLinksKeepFailingDoesNotSendItsClientsToADeadReplica`.

## A master took its own pause for a stuck store

- Symptom: after a pause it resigned, because "a read of its store is stuck".
- Found by: a run on separate machines, and the same [review](runs/review-failover.md).
- Fix: a gap between ticks counts for at most an election timeout. Test: `TestMasterThatWasPausedDoesNotBlameItsStore`.

## A start cut the log to 64 MiB

- Cause: until the first save, consensus took the state to be empty.
- Found by: the same [review](runs/review-failover.md).
- Fix: it is told the size at the start. Test: `TestReplicaWithALargeStateKeepsItsLogAtAStart`.

## A slow client lost its session by trying to save it

- Symptom: it hung up with a sixth of its lease left, and the next handshake took longer than that.
- Found by: [a test on two cores](runs/two-cores.md).
- Fix: it [keeps the connection](runs/review-failover.md#a-clients-last-chance) until it has the next. Test: `TestAClientKeepsItsConnectionWhileItTriesANewOne`.

## Status named no copy of a directory if several ran

- Cause: a replica remembered one candidate's run for each member, and the copies campaigned in turn.
- Found by: the simulator's [seed 7118239](runs/review-failover.md#a-sweep).
- Fix: it remembers each run. Test: `TestTwoCopiesOfTheMasterAreToldWhy`.
