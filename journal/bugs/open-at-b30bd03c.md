# The bugs that were open at `b30bd03c`

This is that release's list, with what had been tried for each. [KNOWN_ISSUES.md](../../KNOWN_ISSUES.md) has those that are open now.

## Lost data

- **Former members on old disks can lose writes.** If removed members run on old images or empty disks, and with the present members' bad disks they make half of the voters,
  they can elect a master in their own past. No rule can prevent that and also restart a cell unattended after a power cut, because they see exactly what they would after one.
  A cell that is founded with `--require-proof` gives up that restart, and is safe. In any other, destroy a removed member's images. Test: `TestFormerMembersOnOldDisksLoseNoWrite`.
- **A cell that grew under an earlier release can lose writes to disks from before it grew:** two of five, or one if it began alone. Those disks do not record that the cell could grow,
  and an image has the old program too, so no change to this one reaches them. They are caught only if `--members` is up to date. To be safe, restore a backup into a new cell.
  Test: `TestOldDisksOfACellThatGrewUnderAnEarlierReleaseLoseNoWrite`.
- **A wrong state can replace every right one.** If a master's state is wrong, through a bug or bad memory, and every other replica needs a
  snapshot before an audit reaches the fault (up to ten minutes), then all agree on the wrong state. Copies no longer outvote
  a right replica, but here none is left to compare with. Holding snapshots back until a tour of audits has passed would not help, since the fault can come
  just after it. Test: `TestWrongStateDoesNotReplaceEveryRightOne`.
- **A release that changes behaviour without a new cell version can win the vote.** If it reaches a majority before an audit finds the
  difference, that majority goes on though it is wrong. A right replica halts and keeps its data, or sets it aside under `quarantine/` if it too has been upgraded.
  Nothing in the cell can tell which release is right. The runbook's pause after the first replica finds a difference that has arisen by then.
  Test: `TestWrongMajorityOfACarelessReleaseDoesNotGoOn`.

## Wrong answers

- **A new proxy, client or command can use another cell if no server of its own answers in time as it starts,** and an address in `--cell` has passed to that other cell. A near stray leaves them one second, or two if it is listed by the address that its own cell uses.
  Otherwise [the addresses vote](stale-address-led-to-another-cell.md). The servers behind a host name decide its vote. But a load balancer, or a dialer of the caller's own, does not say what is behind an address, so a stray there can cast that vote.
  A proxy greets such an address nine more times, which helps only if the balancer spreads them. For clients that was tried, and cost too many handshakes for what it cured. Test: `TestKnownIssueStrayCastsTheVoteOfAClientsOwnDialer`.
  And among ten or more addresses, or servers behind a name, three strays win if they are asked first. To ask half of a large fleet would cost every start too much. Test: `TestKnownIssueThreeStraysWinAmongTenServers`.
  With no answer in time, the caller would see just the same if that cell were the right one and had replaced the silent members, so any rule that refused would also keep it out of a sound cell for good.
  Remove old addresses from `--cell`, or use TLS with a separate authority for each cell. Tests: `TestKnownIssueStrayThatAloneAnswersIsBelieved`, `TestKnownIssueNearStrayOutvotesVerySlowMembers`, `TestKnownIssueStrayWithAMasterCastsALoadBalancersVote`.
  Members of a cell that is yet to be founded count as silent against a stray of the same cell name, since newcomers to the stray's cell would answer just the same. To compare their lists of members was tried, and kept callers from sound cells. Tests: `TestKnownIssueStrayOfTheSameNameIsBelievedDuringFounding`, `test_known_issue_a_stray_of_the_same_name_is_believed_during_founding`.
- **A master whose state is wrong serves it until an audit reaches the fault**, which takes up to ten minutes at full size. It takes a bug or bad
  memory. Only comparing every answer with a majority's would close this. Test: `TestWrongMasterServesNothingBeforeTheAudit`.
- **Until a cell is raised to version 3, a downgrade can let a term have two masters.** It takes an older release that starts without the replica's witness, a copy of another
  member, and then a rollback of the first disk to just what that witness remembers. Older releases do not erase a witness that they leave behind, and the only other guard, to keep no witness
  at all before version 3, would make every restart of a process count as a reboot. Run `bastion raise-version`. Test: `TestReleaseThatKnowsNoMarkHelpsNoElectionBesideALeftWitness`.
- **A job of `bastion lock` that has no [cgroup](../../docs/cli.md#locks) runs for up to 50 ms after somebody continues it,** even beside the next holder. An ordinary user often has no cgroup.
  Nothing can block SIGCONT. To [hold the job with ptrace](job-outlives-holder-and-guardian.md) shut out debuggers, missed some processes, and killed sound jobs under a filter of system calls.
  Delegate a cgroup, or have the resource check the sequencer. Test: `TestContinuedJobDoesNotRunWithoutACgroup`.
  The kernel itself continues a stopped job when holder and guardian are both killed, since that orphans its process group. The first process of a PID namespace, which the kernel's SIGKILL spares,
  then runs until the sentry kills it. Test: `TestKernelDoesNotWakeAStoppedJobWithoutACgroup`.
- **Part of a job can run on if holder, guardian and [sentry](../../docs/cli.md#locks) are all frozen or killed,** and a cgroup's shell too. The kernel then spares the first process of a PID namespace, and any process group that is new (under 0.1 s old,
  or up to 5 s in a large job), and a cgroup is left behind. Without a cgroup the sentry also misses those if they have lost the job's mark, as under `su` or `sudo`, and the holder is dead or has children from before its exec.
  Such a process is never found if it is an orphan with a new process group in another's PID namespace. [Each remedy that was tried](job-outlives-holder-and-guardian.md) failed, or broke ordinary jobs.
  Tests: `TestJobDoesNotOutliveHolderGuardianAndSentry`, `TestJobThatDropsItsMarkCannotEscapeWithoutACgroup`.
- **A job runs for a moment after a suspended machine wakes,** even in a cgroup, until the guardian or the sentry gets a processor. Linux has no timer that stops or kills another process,
  and [one built from io_uring](job-outlives-holder-and-guardian.md) also needs its owner to run. Test: `TestJobDoesNotRunBeforeItsGuardianWhenTheMachineWakes`.
- **In tooz, a `release` of a shared lock object can be for the wrong grant,** since the call does not say which it means. If it follows one that timed out and is not a repeat, but means a second shared grant or another thread's, it returns true and leaves that held.
  If it is a repeat, and tasks share the lock object on a pool, it frees the next holder's grant when it runs on the thread that acquired that. So does a release for a lost grant, on a thread that has none. A thread that still has a lost grant releases that, and not another's.
  And a `with` block that has released its lock leaves it held at its end, if another thread has acquired it again on its behalf, or it has an outer shared grant.
  Each [looks just like a sound call](repeated-release-freed-another-threads-lock.md).
  Call `get_lock` for each use. Tests: `test_known_issue_the_release_after_one_that_timed_out_frees_no_other_grant`, `test_known_issue_a_release_that_is_repeated_on_the_next_holders_thread_frees_its_grant`,
  `test_known_issue_a_block_that_has_released_its_lock_leaves_another_grant_held`, `test_known_issue_a_release_for_a_lost_grant_on_a_third_thread_frees_the_next`.
- **`bastion backup --data` can say `MISSING` of an undamaged disk,** if the replica crashed or lost power between the end of one file of its log and the first sync of the next. Nothing is lost.
  A disk that has lost acknowledged writes to that next file has [the same log, byte for byte](salvage-says-missing-after-a-power-cut.md), so to drop the warning would hide a real loss.
  Back up every copy, and [take the best](../../docs/runbook.md#salvage). Test: `TestKnownIssueSalvageSaysMissingAfterAPowerCutBetweenSegments`.

## Lost sessions and outages

- **Old KeepAlives that keep arriving through one proxy for a whole lease can end a grace period,** so that a client that is cut off elsewhere loses its session early. It has been seen only with a backlog that a test made.
  The master [now discounts](overtaken-keepalives-ended-a-grace-period.md) a client's stamps that have been overtaken. Those that have not, and a gateway's, look just like a client that is back.
  To end no grace period at all would keep dead holders' locks for a minute, and a gateway's callers could not answer a challenge. Test: `TestKnownIssueBacklogThatLastsALeaseEndsAGracePeriod`.
- **A Go client that must reconnect can lose its session if two replicas are hung and the others take seconds to greet it,** with no outage. In [one run](../runs/testing-final-fixes.md) with greetings of 3.5 s, over half were lost.
  The test needs 5.5 s and a lease of 3 s, so it may not show the whole cause: the time for a handshake grows slowly. To [hurry handshakes](../runs/storms-and-hung-servers.md) has lost more sessions in storms, and no fix has been built.
  Test: `TestKnownIssueVerySlowServersBesideHungOnesOutlastASession`.
- **Until a cell is raised to version 3, a disk that is lost during a change of membership can leave it without a master** until it is [salvaged](../../docs/runbook.md#salvage). It happens if one disk of three is lost
  while another member is being removed, or if a newcomer's is lost while it replaces a dead member of three. The cell is then passing through two or four voters, of which half are gone.
  From version 3 a newcomer is swapped for the voter that it replaces, but an older release would promote it as soon as it was master. Run `bastion raise-version`.
  Tests: `TestCellSurvivesADiskThatIsLostDuringARemovalAtVersionTwo`, `TestCellSurvivesTheLossOfANewcomerAtVersionTwo`.
- **A cell of five that has shrunk to three waits for `bastion vouch` after two of its machines restart,** even if the third has kept running. The three see just what they would
  if the cell had grown back to five without the third, and the two had returned on old disks. To elect a master then loses writes, as [the model shows](shrunken-cell-waits-for-a-vouch.md).
  Only stricter rules for growing could lift it, and those need a new cell version. To stay at three, restore a backup into a new cell of three. Test: `TestKnownIssueShrunkenCellWaitsForAVouchAfterTwoReboots`.
- **A replica whose disk cannot hold the files twice stays `full` if it ever needs a snapshot,** until it is given room or its disk is replaced. That takes a disk that has shrunk, or is under about half the size of the majority's.
  The old store is kept until the new one is whole. [To drop it first](compaction-that-does-not-fit-fills-the-disk.md#still-open) would make a sound disk a lost one, so we have not tried it. Test: `TestSnapshotFitsADiskThatHoldsOneCopyOfTheFiles`.
- **If a disk shrinks until the files take 36 to 39% of it, some overwrites are refused as if the cell were full:** 5 to 8% under heavy load, for a moment about every 2 s. The files are then well over the cell's cap.
  [We tried](compaction-that-does-not-fit-fills-the-disk.md#still-open) copying the store whenever a copy fits. A replica then stayed `full` in 2 runs of 5, which is worse. Test: `TestStoreThatCouldMakeRoomIsNotFull`.
- **On a disk that has shrunk, old values can stay in one large file and fill it.** A file is freed only if its live values fit in half of the free room, and a rewrite of the store makes files of 32 MiB or more.
  [We tried smaller files](compaction-that-does-not-fit-fills-the-disk.md#still-open), and the cell's writes stopped. Give the disk more room. Test: `TestKnownIssueOldValuesStayInAFileThatIsTooLargeToMove`.
- **A replica whose disk has no room at all stays `full` until it is given some,** even if most of its store is old values, because to remove them takes room. It happens if another program takes the last of the disk.
  To [keep a file in reserve](compaction-that-does-not-fit-fills-the-disk.md#still-open) has not been tried. Test: `TestKnownIssueStoreWithNoRoomAtAllKeepsItsOldValues`.
- **A replica that moves to a new address with an empty disk never catches up,** unless the master has moved too, so the cell has one spare replica fewer until that member is replaced.
  We tried taking the empty replica's word. A former member's wiped machine then took a live member's place, which is worse, and the two cases look alike. Test: `TestEmptyReplicaIsCalledAtItsNewAddress`.
- **`member add` does not wait for a move that is not yet logged if the master hears no other member's list for about 3 s,** as when the only live follower kept its address and restarts every second. The newcomer then learns old addresses, though no harm came of that in testing.
  [We tried](member-add-slipped-past-an-unlogged-move.md#still-open) refusing on the master's own list. That blocks every addition to a sound cell in which only that list differs. Test: `TestKnownIssueMasterThatHearsNoListsAddsAMemberDuringAMove`.
- **Servers that stay hung can cost a Go client its session after an outage of nearly the whole grace period.** Each takes at least 2 s to pass, and little more than the lease is left by then.
  With leases of 3 s and outages of 42 to 44 s, four hung proxies beside two hung replicas cost 4 sessions of 30, and a wrong MTU in TLS cost 2. In tests, two hung replicas alone can do it at the very end of the grace period. With six hung proxies, outages of 44 and 48 s lost 1 and 3 of 60 default leases.
  [To give up sooner](hung-servers-outlasted-sessions-near-their-end.md#what-stays-open) lost many more in storms of reconnections. Test: `TestKnownIssueHungServersOutlastAShortLeaseAfterALongOutage`.
- **A stray server can keep a new proxy or client from its cell,** unless most of the given addresses lead to that cell and, for a proxy, one of them has a master. Nothing tells which is the stray, so it waits, and says where each address leads. Correct `--cell`.
  [We tried seeking both cells](stray-keeps-a-proxy-from-its-cell.md), and writes went to the wrong one. Test: `TestStrayDoesNotKeepANewProxyFromItsCell`.
  Dead servers count toward the total, unless the cell still lists them by those addresses. So three of seven lose to one stray and three dead, though they used to win if they were asked first.
  To ignore the dead would let three strays beat one member. Test: `TestKnownIssueStrayBesideDeadServersKeepsAClientFromItsCell`.
- **With no stray at all, a new or restarted proxy waits while one of its given servers is down and the rest have no master,** even if other members have one. It takes a `--cell` with only some of the members, such as one that is dead and one that is cut off from its peers.
  The one that answers looks like a stray, and [to follow such a server's list](stray-led-a-proxy-to-another-cell.md) sent writes to another cell. Give a proxy every member. Test: `TestKnownIssueNewProxyWaitsBesideADeadMemberAndOneThatIsCutOff`.
- **Until a cell is raised to version 3, unequal disks can make the cap wrong while a voter has been away since the master's process started.** That voter's own figure cannot be saved, since an older release would halt at it.
  So after a restart a small master refuses writes by its own cap, and the cap may not follow a change in another disk. [A guess from the others' reports](small-master-says-the-cell-is-full.md) let a tenant fill a small majority.
  Run `bastion raise-version`. Tests: `TestCapOutlastsARestartWhileAVoterIsAwayAtVersionTwo`, `TestCapReturnsAfterADipDuringWhichTheMasterChangedAtVersionTwo`, `TestCapFallsWithADiskWhileASmallVoterIsAwayAtVersionTwo`.
- **In TLS, a client whose wall clock jumps past the certificates' end loses its session.** [Nothing tells](wall-clock-that-went-back-shut-callers-out.md) such a jump from a clock that has been put right, after which expired certificates must be refused.
  And a master whose clock goes back refuses callers whose certificates, or authority, an earlier release has issued since that time. Renew those, and replace the authority.
  Tests: `TestWallClockThatJumpsPastTheCertificatesEndKeepsItsConnections`, `TestWallClockThatHasGoneBackRefusesNoCertificateOfAnEarlierRelease`.
- **A replica that has been put back to `a02c09d` does not repair a damaged label by itself,** because that release does not know this one's files. It says that the directory is not Bastion's.
  [The only names that it tolerates](previous-release-takes-new-files-for-a-strangers.md) are unsafe for them. Upgrade it again, or replace its disk. Test: `TestPreviousReleaseKnowsEveryFileInADirectory`.
- **`bastion lock` can kill a daemon that is not part of its job.** It takes a script that starts a subshell and then replaces itself with `bastion lock`, a daemon that the subshell starts through `su`, `sudo`
  or something else that resets its limits, and the guardian's sudden death before the next renewal. The daemon has then lost the [mark](lost-lock-kills-a-process-outside-the-job.md) that tells it
  from the job's orphans, and the holder errs on the side of the lock. Test: `TestBystanderThatDropsItsMarkIsSpared`.
- **A job of `bastion lock` inherits an ignored HUP or INT, but not an ignored TERM, QUIT, USR1 or PIPE,** as it would under flock(1). Go's runtime [takes those over](lock-needed-dev-null.md) before the program can look.
  Have the command ignore them itself. Test: `TestKnownIssueJobDoesNotInheritAnIgnoredSIGTERM`.
- **With more than 64 processors, `bastion lock` takes more than 55 threads,** and crashes before the job runs if a limit on processes denies them. Go's runtime [starts them](lock-needed-dev-null.md) before any of our code runs.
  Allow one more for each processor, or set `GOMAXPROCS`. Test: `TestKnownIssueThreadsGrowWithTheProcessors`.

## Security

- **Session memory stays with whoever took it first.** After two greedy principals a third can have 4% of a pool, and about a thousand (fewer on very small machines)
  can exhaust it, so that nobody opens a session. One or two dozen can likewise use up the cap's reserve. To take any back would end sessions, locks or files that the cell has promised to keep,
  and without that [no rule can close this](many-principals-exhaust-session-memory.md). Set a default quota.
  Tests: `TestALaterPrincipalGetsAsMuchSessionMemoryAsAnEarlier`, `TestThousandsOfPrincipalsCannotExhaustSessionMemory`.
- **A proxy with under 2.5 GiB, or a replica with under 9, cannot hold 20,000 connections while all its other budgets are full.** It takes that many however small it is. Each needs 16 KiB when idle, and a hostile one up to 36, outside any budget.
  What TLS holds beyond that is now [freed or charged](tls-kept-what-a-caller-sent.md), though only on Linux: elsewhere a proxy needs 6 GiB, and a replica 17. To take fewer connections would turn honest clients away.
  Where tenants may be hostile, give a server that much memory, or a lower descriptor limit. Test: `TestConnectionsFitASmallProxy`.
- **A cell keeps some bugs until its version is raised,** because their fixes change what log entries mean. Before version 3, a change of a principal that has used its
  share of session memory can wait for ever, one principal can fill that pool with remembered errors, or exceed its share for one lock-delay under a master that has just restarted,
  two can use up the cap's reserve, a quota can refuse to shrink another's file, and locked files with long paths can take a third more of the disk than the cap allows.
  At version 1, a large session ends in one long step, and a proxy's key
  can act as an administrator. Run `bastion raise-version`. Tests: `TestAChangeWithNoRoomForItsLaneEndsAtVersionTwo`, `TestUnforeseenErrorsCannotOverfillThePoolAtVersionTwo`,
  `TestTwoPrincipalsCannotUseUpTheReserveAtVersionTwo`, `TestAQuotaAllowsShrinkingAnothersFileAtVersionTwo`, `TestFootprintsCoverTheRecordsOfLocksAtVersionTwo`,
  `TestAClaimInItsLockDelayIsChargedAfterARestartAtVersionTwo`, `TestALargeSessionEndsInStepsAtVersionOne`, `TestAStandaloneProxyOpensNoAdministratorsSessionAtVersionOne`.
- **Locks from before version 3 can still take a third more of the disk than the cap allows,** if their paths are long. Each keeps its old record until it next changes or its file is deleted, and no more can be added.
  [To move them all at the raise](records-of-locks-outgrow-the-cap.md) would be one long step at every replica, and to move them a few at a time has not been tried. Test: `TestFootprintsCoverTheRecordsOfLocksFromBeforeTheRaise`.
- **Files can take more memory than the cap allows:** a third more in a test of empty files with short paths, each locked once and given an ACL of its own. The cap is an eighth of a replica's memory.
  A footprint has an ACL's names but not the ACL, and omits what the allocator rounds up. [To count those](records-of-locks-outgrow-the-cap.md) would take a new cell version, and put a full cell over its cap at the raise.
  A smaller form of ACL has not been tried. Test: `TestKnownIssueFootprintsOmitANodesOwnACL`.
- **A hostile tenant takes more than its share of a server's time.** Beside twenty floods at once a bystander kept about a quarter of its writes and a fifth of its reads, and a few percent with no idle core.
  Frames of under 8 KiB are outside the limit on a principal's time, and eight slow readers can delay others' large answers by 0.1 s. Large frames and all of HTTP are limited. To limit small frames in the same way would also hold back
  the KeepAlives of an honest fleet that has one principal. Test: `TestSmallFramesCountAgainstTheirPrincipalsTime`.
- **A stranger can keep out new connections from its own address**, which behind a load balancer or NAT is everybody's. Stalled connections now give way, so it takes about 2,000 new ones a second (60 at a server that is full of clients),
  or costly handshakes without a pause. Nothing tells such callers apart before their handshakes end. Test: `TestAStrangerThatKeepsConnectingKeepsNobodyOut`.
- **A revoked server can pose to a client that lacks the new `revoked`**, if it can intercept that client, until its certificate expires. A client that hears only the thief cannot learn of the revocation,
  so give clients the new list, and servers short-lived certificates. Test: `TestARevokedServerCannotPoseToAClientWithoutTheNewList`.
- **A handle of a deleted node fails with `ErrPermission`, and not `ErrGone`, if a new node of that name is forbidden to its caller.** It reaches nothing of the new node. The two promises conflict: to say that
  the node has been replaced would tell a principal about a node that it may not read. Test: `TestHandleIsGoneThoughItsSuccessorIsForbidden`.
- **On narrow links, a tenant's bursts of reads can move the mastership at every burst.** It showed at 10 Mbit/s with pauses of a few seconds, and others waited for up to 0.6 s. In a scripted cell of three, so does a steady load that leaves each former master slow for 2.5 s.
  Followers [take each burst for a new fault](bursts-of-reads-move-the-mastership.md). To stay quiet for longer would keep a master that is really slow, so no fix has been built.
  Tests: `TestKnownIssueBurstsOfLoadMoveTheMastershipEachTime`, `TestKnownIssueSlownessThatLingersGoesRoundACellOfThree`.

## Long waits

- **A write's wait for a silent cacher starts again** under a master that has just restarted or installed a snapshot, or that follows one which crashed before it committed anything. If that recurs within every cache lease, the write waits until it stops.
  Such a master cannot know that the name has stayed out of caches, and to assume so gives a stale cache in the model. Test: `TestWaitOutlastsMastersThatHaveJustRestarted`.
- **A `PUT` or `DELETE` at `/v1/files` can time out on a file that is written without a pause,** if its `If-None-Match` is above the file's generation by less than 2^40. It takes a tag that the file never had, such as one from another cell.
  The file could reach that generation, so the request must find it unchanged for two round trips. A [smaller margin](conditional-put-starved-on-a-busy-file.md) was tried, and gave a wrong answer.
  The cure is a new kind of guard in the log, which needs a new cell version. Test: `TestATagThatAFileCouldSoonHaveDoesNotStarve`.
- **A frozen holder can keep its successor out of a `grpcfence` server** that runs under `grpc.Server.ServeHTTP` with a codec of its own, until its connection ends. It takes a handler that receives into a value that it has set up for the codec,
  or that changes the compression that its peer chose. gRPC cannot end such a stream, and the fence cannot copy those messages, as it does all others. Use `grpc.Server.Serve`.
  Test: `TestFrozenPeerDoesNotKeepItsSuccessorOutWhileAMessageThatWasSetUpIsReceived`.
- **In a cell of seven, three replicas that cannot send entries can keep writes waiting for 5 to 6 s**, if each becomes master in turn and round trips take tens of milliseconds.
  Only their connections for entries must be at fault, or probes would rule them out. Each after the first has 1 s for its first commit, and less would
  depose sound masters on busy machines. Half a second mends this in scripted cells, and failed no other scripted test. It was not tried on busy machines, and not kept. Test: `TestKnownIssueThreeOfSevenThatCannotSendEntriesOnSlowLinks`.
- **Heartbeats and pings fill links of under about 0.3 Mbit/s for a whole replica,** or 0.5 in a cell of seven, not counting packets' headers. Even small writes then wait for over 5 s. They can do so once, too, when links suddenly narrow to a little more than that.
  Probes and repeated heartbeats [already give way](probes-filled-the-narrowest-links.md) on such links. The rest is what finds a failed master, and has not been slowed. Test: `TestKnownIssueReplicasOwnMessagesFillTheNarrowestLinks`.
- **While one tenant floods a proxy's narrow link with large writes, others wait:** for up to 43 s at 1 Mbit/s, and 20 s at 2. Principals take turns at the proxy, but over 2 MiB can be on the link ahead of the next turn.
  Sending less once the link looked narrow [was tried in two forms](flood-fills-a-narrow-link.md), and undone: both kept writes waiting for over 5 s on wide links with long round trips. Test: `TestKnownIssueFloodFillsANarrowLink`.
- **If the network itself holds up a proxy's link for 5 to 9 s, a large call is sent again behind itself, and may never finish.** Sessions at that proxy can then go into jeopardy. With 250 KB it happened in every run at 60 kbit/s, in some at 100, and at 150 only behind a queue of 4 s.
  Renewals [now pass a large batch](large-call-held-up-a-proxys-renewals.md), but not what TCP has sent, or what a tunnel's follower or other relay has buffered. Smaller fragments did not help. Test: `TestKnownIssueSlowCallIsSentAgainBehindItself`.
- **Small calls can wait 5 to 8 s at a proxy whose inbound link other clients have filled,** in about one fault of thirty at 256 kbit/s. On crowded cores it was 6 of 50, and up to 23 s. The master's answers then come whole but late, just as from a busy master, for which clients must not move.
  [To tell waiting clients of congestion sooner](small-calls-wait-behind-other-clients-uploads.md) did not help. Test: `TestKnownIssueProxyWhoseMastersAnswersAreOnlyLateKeepsItsClients`.
- **A server whose link to the master is only congested keeps its HTTP callers** for up to `--timeout`, and its watchers for as long as its own session is renewed, though another server could answer at once. The client libraries move.
  To [fail such requests](gateway-that-was-cut-off-kept-its-callers.md) has not been tried: one tenant's burst would leave others' writes in doubt, and if every link were narrow a large write would never finish.
  Test: `TestKnownIssueCongestedServerKeepsItsHTTPCallers`.
- **A client with a long lease can stay with a proxy whose replies trickle in.** With 1 Mbit/s out of a proxy, a session that also read large files waited 8.3 s for a small one, and its watchers 10.4 s, in one of four such faults.
  The [cause](client-stays-while-replies-trickle.md) is that the bytes of a large reply count as an answer. Looking for another server after 2 s cured it, but was undone: on a client's own narrow link, large calls then ran out of time.
  Test: `TestKnownIssueClientStaysWithAProxyWhoseRepliesTrickle`.
- **A change that waits unread in its connection is not shed,** so if a principal sends large changes faster than its proxy reads them, they end at their deadlines with `ErrUnknownOutcome`, and not sooner with `ErrOverloaded`.
  The proxy counts a wait only from when it has read the call. To [shed all that it has read in time](change-that-found-no-room-was-never-shed.md) cured only part of this. Test: `TestKnownIssueChangeThatWaitedInItsConnectionIsNotShed`.
- **A master whose link drops large packets can stay for over 5 s if it is also busy,** since it takes failed probes for the effect of its load. That has been [seen only in a test](master-with-a-wrong-mtu-stayed-for-five-seconds.md).
  A flood on a link with fair queueing would look the same, and must not depose it, so no fix has been built. Test: `TestKnownIssueBusyMasterWithAWrongMTUStays`.
  On links of 2 Mbit/s or less, during or just after a cut of one follower, such a master [stayed for 5 to 7.5 s](../runs/testing-the-probe-fix.md) in 6 trials of 84. That was not traced, and has no test of its own.
- **A Go client can stay for many seconds at a proxy that is cut off, if another server stalls its handshakes.** Beside three proxies and two followers with a wrong MTU, clients in TLS waited for up to 24 s with leases of 3 s, and 7 s with the default. No session was lost.
  [Each search begins with the same two addresses](searches-keep-stalling-at-the-same-server.md), and is replaced before it gets past the one that stalls. No fix has been built, since each sends more of a fleet to the replicas. Test: `TestKnownIssueSearchesKeepStallingAtTheSameServer`.
- **After an outage, servers that are still hung delay a client.** Each costs a Go client up to 8 s, and only 2 s once it has spent 24 s in handshakes that timed out, or its session has under 24 s left. Each costs a Python client a second.
  So beside two hung replicas, a Go client can wait for 13 s after a short outage, and 4 s after a long one, or 8 s in `Dial`. [The recorded check](../runs/recorded-check-final.md) failed for this in 3 such runs of 3. With six hung proxies too it can be 26 s and 16 s, which [can cost a session](#lost-sessions-and-outages).
  From far away each costs more, even with no outage: in TLS at a round trip of 0.6 s, with five servers hung, we saw 23 s. And each can always cost a Go client 8 s while another server hangs up in handshakes, as a crowded one does.
  [To give up sooner](hung-servers-outlasted-sessions-after-an-outage.md) was tried, and lost many sessions in storms of reconnections. Even now, a storm that follows a long freeze of all servers takes about half a second longer for it.
  Tests: `TestKnownIssueHungReplicasDelayAClientAfterAnOutage`, `TestKnownIssueManyHungProxiesDelayAClientAfterAnOutage`, `TestKnownIssueHungServersCostLongerBesideOneThatHangsUp`.
- **A Go client in TLS at a round trip of over 0.5 s can take 5 s or more to connect,** which can cost it its locks. It throws away four handshakes if it is new, was once near, or is 1 s or more away. Give it a longer lease.
  [To go by the latest handshake](far-client-forgot-how-long-a-handshake-takes.md) was tried, and seemed to make storms of reconnections worse. Nor does such a client find another server while it is connected to one that is silent or cut off.
  And if a connection itself takes over a second, it may never get past hung proxies to a replica. Those two have been seen only in tests, and no fix has been tried.
  Tests: `TestKnownIssueSomeFarClientsThrowAwayFourHandshakes`, `TestKnownIssueVeryFarClientNeverPassesItsHungProxies`, `TestKnownIssueFarClientsSearchFindsNothing`.
- **A master whose link narrows can stay for over 5 s if it has just taken over from a slow master that is now quick.** Followers see the same when the load is the cause, and a flood must not move the mastership round the cell.
  It is [now replaced](second-narrow-master-stayed.md) if its predecessor is still slow. Test: `TestKnownIssueSlowMasterStaysIfItsPredecessorHasJustRecovered`.
- **A second master whose link narrows can stay for 3 to 5 s even if its predecessor's is still narrow.** On crowded cores, calls then waited for over 5 s. All three sound followers of five must complain at once, across that link,
  and one that misses its heartbeats for a moment withdraws its complaint. [To keep the complaint](second-narrow-master-stayed.md#what-is-still-open) gained under a second, and was left out, since a flood might then depose a master more easily.
  Test: `TestKnownIssueSlowMasterStaysWhileItsHeartbeatsStallInTurn`.
- **A `Dial` during a failover can take 5 to 8 s if the links into two replicas are narrow.** It tries each address in turn, and spends seconds at each narrow replica before it goes back to the sound ones, which have a master by then.
  To go back sooner could keep it from a far server that alone has a master, so [no fix has been built](dial-waits-at-each-narrow-replica.md). Test: `TestKnownIssueDialWaitsAtEachNarrowReplicaInTurn`.
- **A new client that is far from its cell can take 5 to 7 s to start, if half or more of its addresses are hung** and are not those that the cell lists, such as other names for them. We saw it in TLS at a round trip of 0.3 s.
  It is waiting for [their votes](vote-was-slow-after-an-outage.md), and to wait less would let a stray win. Give it every member. Test: `TestKnownIssueVoteIsSlowFromFarAwayBesideHungServers`.
  If every greeting takes 2 s, the votes of such addresses make a command outlast its default `--timeout`, where it used to take 7.6 s. Test: `TestKnownIssueVoteOfSlowServersOutlastsACommandsTimeout`.
  `sessions`, `holders` and the other questions [wait for that vote too](questions-were-answered-by-another-cell.md#what-the-first-fix-missed): 4 to 7 s beside hung servers that are far or slow, where they took 2, and a tenant's `holders` up to 17 s. Test: `TestKnownIssueQuestionWaitsForTheVotesOfHungServers`.
- **A Python client that is short of CPU does not slow its handshakes.** It begins one a second, with up to six open at once, which adds to a storm of reconnections.
  It used to wait longer each time, but then [stayed at hung servers](hung-servers-outlasted-sessions-after-an-outage.md#pythons-tests) for up to 11.5 s. To tell its own slowness from a server's has not been tried.
  Test: `test_known_issue_a_client_whose_handshakes_are_all_slow_does_not_slow_down`.
- **A new client spends a second on each hung address until some server answers,** so with six hung among nine it can take over 5 s to start. To dial faster would add to a storm of handshakes.
  Test: `test_known_issue_a_new_client_waits_for_each_hung_address_until_one_answers`.
- **A new Python client hangs up on a sound server while its addresses vote,** so it needs another handshake there if the others stay silent. Beside slow or hung servers, a start by a host name took 1 to 2 s longer for the vote.
  To [keep the first connection](hung-servers-outlasted-sessions-after-an-outage.md#pythons-tests) has not been tried. Test: `test_known_issue_a_new_client_hangs_up_on_a_sound_server_while_its_name_votes`.
- **A lock that creates its file can wait for seconds if its session is within a few claims of the limit of 16,384, and keeps making others.** That came with [the fix](refused-lock-had-created-its-file.md) for refused claims that left a file.
  To refuse it early could be a wrong answer, and to hold the session's later claims behind it has not been tried. Test: `TestKnownIssueClaimNearTheLimitIsDeferredAgainAndAgain`.
- **A follower that needs a snapshot does not catch up during a flood of writes**, if more is written during one transfer than the log may keep: 2 GiB, or a twelfth of a smaller disk, or an eighth of a smaller memory.
  It installs one snapshot after another until the flood ends, and the cell has one spare replica fewer. The only cure that we see is to slow the writes down,
  which would let one slow follower hold up everybody, so we have not tried it. Test: `TestKnownIssueFollowerNeverCatchesUpUnderAFlood`.
- **A snapshot that overflows a narrow link's queue can get its sender replaced, and then starts again.** It showed in about half of the runs at 10 Mbit/s or less behind queues of 400 ms or more. Once, two followers had not caught up after 150 s where the link needed 48,
  and the cell had no spare replica meanwhile. It did not show with queues of 100 to 200 ms.
  [To keep the snapshot's queue short](snapshot-fills-a-narrow-link.md) cured it, but beside one other busy connection a snapshot then took up to six times as long. Two milder forms did not cure it. Test: `TestKnownIssueSnapshotOverflowsANarrowLinksQueue`.
- **A master that two snapshots make slow resigns as soon as the first is installed, and the other starts again.** At 10 Mbit/s that kept a follower away for about 30 s longer.
  [To ignore complaints while a snapshot is being sent](snapshot-fills-a-narrow-link.md#the-master-resigns-between-two-snapshots) would keep a sick master for as long, so we have not tried it. Test: `TestKnownIssueMasterResignsBetweenTwoSnapshots`.

