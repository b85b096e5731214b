# The original reproductions, run again

This round's bugs were first shown by scripts and tests against `a02c09d`. Independent testing ran every one that the two lists of bugs name against `847fe015`:
173 runs, counting the arguments that matter. Each ran in its own network namespace, up to eight at a time on four cores of a busy machine.
**None showed lost data or a wrong answer.** The 55 runs and variants for lost writes and wrong answers gave the same results at `630f71f4`.

| result | runs |
|---|---|
| passes | 159 |
| stops at a step that is now refused, or cannot plant its fault | 10 |
| still fails, and is among the README's known issues | 0 |
| still fails, and is not among them | 3 |
| fails only on shared cores | 1 |
| could not be run | 0 |

## What still fails

- **Old values can keep a small disk full for good.** The reproduction of [a compaction that does not fit](../bugs/compaction-that-does-not-fit-fills-the-disk.md) failed: one replica was `full` 20 s after the load had gone.
  In seven more runs of its steps, one replica stayed full for the three and a half minutes that it was watched. None did in 24 runs with a shorter load.
  It happened in five runs of five if another program took 185 to 215 MiB of only one disk of 400, so that the majority went on taking overwrites, and in none of four with 150 or 172 MiB.
  The store then held up to 196 MiB for 90 MiB of files, no snapshot fitted, and a restart did not help. The other two replicas served.
  From reading, a store whose reclaim has not helped no longer holds back its saves, and then has no room left in which to reclaim. Such a disk is too small for its files, and the runbook says to make room or replace it.
- **Idle clients dial 0.84 times a second in an outage,** where the reproduction allows 0.4. [A later fix](../bugs/refusal-taken-for-a-dead-replica.md) raised the rate on purpose, and docs/upgrading.md lists that cost.
- **A dead holder keeps its lock while elections come less than a minute apart.** The list of bugs calls this the price of the grace period, and docs/guarantees.md states it.
- **If [all three proxies drop large packets](../bugs/clients-sent-back-to-proxies-that-cannot-serve.md), writes can wait over 5 s on shared cores:** 5.3 and 10.4 s, in two runs of five.
  With four cores to itself the wait was 2.1 s, in one run. No session was lost. The cause was not traced, and may be only the load.

## What stops before its verdict

Where steps that are still allowed lead to the same fault, a variant takes them. Every variant passes.

| reproduction | where it stops | the project's tests | variant |
|---|---|---|---|
| `grown-cell-loses-writes-to-old-images`, `old-members-flag-makes-second-master`, `sole-voter` | The cell may not grow. | `TestCellDoesNotGrowPastItsLimit`, `TestOldDisksOfASmallerCellElectNobodyWhateverTheyAreTold`, `TestDiskOfASoleVoterDoesNotTakeOver` | It is founded with `--grow-to 5`. |
| `regrown-cell-loses-writes` | One voter cannot be removed alone. | `TestVoterIsNotRemovedWithNobodyInItsPlace`, `TestOldDisksOfACellThatShrankAndGrewAgainElectNobody` | Two are removed together. |
| `reused-name` | The same. | `TestRemovedReplicaDoesNotAnswerForItsSuccessor` | Another member stands in meanwhile. |
| `wrong-state-copied-by-snapshot`, `doubt-forgotten-at-restart`, `backup-copies-state-in-doubt` | The altered entry fails its checksum. | `TestEntryThatIsAlteredOnItsWayIsSentAgain`, `TestCopiesOfAWrongStateDoNotOutvoteTheRightOnes`, `TestDoubtOutlivesARestart`, `TestStateInDoubtIsNotBackedUp` | The wrong value has the right one's CRC-32C. All three variants fail at `a02c09d`. |
| `same-name-cell:restore` | Its first write gives up before a restored cell's wait is over, as it did at `a02c09d`. | `TestReplicaOfAnEarlierCellIsRefused` | Its first writes may take 20 s. |
| `TestRemoveThenAddWithTwoBadDisks` | A removed member's disk is refused, as it was at `a02c09d`. | `TestElectionNeedsBothMemberships` | None. |

## Passes that show less than they seem to

88 runs and variants were seen to fail at `a02c09d` on the same machine, with the same harness. One more was tried there, and did not.

- That one is `steps-of-a-busy-job-run-beside-the-next-holder`, which passed twice at `a02c09d`. So its pass shows nothing here. `guardian-kills-a-busy-job-with-no-fault`, which has the same cause, does fail there.
- `disk-lost-during-removal` passes because its removal is refused. A variant that adds a newcomer first passes too, but its swap is over before the disk is lost. `TestCellSurvivesADiskThatIsLostDuringARemoval` has the case.
- Three scripts cache absent names as a principal with no rights, which [is no longer allowed](../bugs/no-rights-needed-to-delay-a-creation.md): `interests-fill-every-disk`, `forgotten-interests-keep-their-memory` and `repeated-forgets-flood-the-log`.
  Given the right to read, all three pass, and fail at `a02c09d`.
- The example `cache.py` is gone, so two scripts ran a few lines over the Python client in its place.
- `TestRevokingAStolenProxyShutsTheThiefOut` passes at its first step, because its forged ticket is refused.

Six scripts about `bastion lock` also pass with no cgroup mounted.

## What was adapted

No limit or timing of an original was changed. Imports, paths and names of fields were brought up to date. The scripts now tell the guardian from the holder's other children,
make the folders of the runbook's stand-in machines, and wait for one fork chain's zombies to be reaped before the next starts.
`power-cuts-in-commands` expected `raise-version` to reach version 2, and now expects the newest. `narrow-fair-link-keeps-master` found the machine too busy once, and passed when it ran alone.

## The passes

These also fail at `a02c09d` (78): `failed-sync-at-start-keeps-the-proof`, `wrong-entry-copied-by-log`, `second-session-on-a-connection-is-the-first`, `keepalive-call-gives-a-frames-client-a-foreign-lease`, `late-keepalive-takes-grace-away`, `woken-proxy-cuts-grace-short`, `lowered-grace-cuts-a-running-one-short`, `ephemeral-file-made-twice-across-restore`, `big-directory-listing-is-torn`, `second-salvage-restores-the-first`, `version-raised-without-a-way-back`, `version-raised-without-a-way-back:twice`, `salvage-report-hides-a-loss`, `storage-example-overwrites-a-record-after-jeopardy`, `storage-example-keeps-the-lock-and-serves-nobody`, `traced-job-runs-beside-the-next-holder`, `guardian-kills-a-busy-job-with-no-fault`, `job-in-a-container-outlives-holder-and-guardian`, `sandboxed-job-outlives-holder-and-guardian`, `descendant-under-nsenter-runs-without-the-lock`, `full-stderr-keeps-the-job-stopped-and-the-lock-held`, `standby-upgraded-while-it-waits-keeps-the-lock-for-ever`, `lost-lock-kills-a-process-outside-the-job`, `failed-acquire-is-granted-later`, `put-that-creates-answers-204`, `put-that-was-made-exits-as-bad-usage`, `mistaken-commands-exit-0`, `former-holders-records-pass-the-grpc-fence`, `overtaken-stream-crashes-the-server`, `overtaken-request-races-on-its-header`, `glob-in-jeopardy-finds-nothing`, `big-group-cannot-be-listed`, `power-cut-undoes-a-revocation`, `power-cut-empties-the-authority`, `power-cut-after-upgrade-empties-the-program`, `descheduled-thread-leaves-caches-stale`, `descheduled-thread-makes-two-holders`, `restarted-store-never-compacts`, `owed-invalidations-expire-live-leader`, `one-frame-wedges-every-proxy`, `cached-names-fill-every-disk`, `request-zero-fills-every-disk`, `remembered-grants-fill-every-disk`, `TestBusyProcessClockDoesNotJumpAhead`, `bulk-update-expires-live-leaders`, `fork-chain-outruns-the-guardian`, `firewalled-master-stays`, `snapshot-keeps-stalled-master`, `lagging-voter-keeps-cut-off-master`, `master-with-stuck-store-stays`, `narrow-links-depose-every-master`, `short-lease-commit-never-ends`, `silent-cacher-blocks-write-through-failovers`, `silent-cacher-blocks-write-through-failovers:handover`, `disk-lost-during-removal`, `moved-cell-never-elects`, `deleted-witness-is-not-reported`, `python-examples-miss-the-cells-return`, `python-cache-started-in-an-outage-is-dead`, `python-leader-cannot-be-stopped-in-an-outage`, `closing-a-fenced-body-hangs`, `full-disk-fences-out-the-successor`, `restarted-cell-waits-for-a-removed-member`, `interrupted-init-cannot-be-repeated`, `interrupted-init-cannot-be-repeated:restore`, `dead-log-reader-kills-the-cell`, `key-updates-hold-uncharged-memory`, `unacknowledged-answers-stop-a-proxys-reads`, `one-tenants-watchers-delay-anothers`, `lock-delays-take-all-session-memory`, `two-principals-use-up-the-reserve`, `a-principal-with-no-rights-delays-elections`, `rebound-page-is-an-administrator`, `a-stranger-deposes-the-master`, `http-calls-depose-the-master`, `TestResolverDiesForGood`, `TestResolverUnderTLS`, `TestOutageIdleChannelAndNewObserver`.

These were not seen to fail there in this check (37): `steps-of-a-busy-job-run-beside-the-next-holder`, `interests-fill-every-disk`, `remembered-grants-fill-disks`, `close-panics-in-a-busy-client`, `busy-files-expire-ordinary-sessions`, `narrow-fair-link-keeps-master`, `master-with-wrong-mtu-loses-sessions`, `master-deaf-to-large-packets`, `master-deaf-to-large-packets-stays`, `snapshot-keeps-stuck-master`, `two-replicas-behind-one-bad-link`, `slow-snapshot-stops-all-writes`, `slow-follower-stops-writes`, `proxies-vanish-replicas-never-tried`, `clients-cut-off-from-proxies`, `all-proxies-hang`, `client-cut-from-some-servers-loses-session`, `outage-within-grace-loses-sessions`, `outage-ends-with-some-machines-down`, `firewalled-client-is-slow-to-return`, `proxy-with-small-packets-keeps-clients`, `proxy-passes-only-small-packets`, `proxies-with-a-minority-keep-clients`, `proxies-reach-only-a-minority`, `blocked-log-makes-proxy-lose-sessions`, `healed-link-stays-stuck`, `slow-network-never-reconnects`, `far-replicas-never-connect`, `master-two-hops-away-serves-nobody`, `dead-name-server-keeps-a-restarted-proxy-out`, `dead-name-server-stops-leaders`, `member-of-another-address-family-is-never-reached`, `large-renewals-depose-the-master`, `http-listings-take-unbounded-memory`, `forgotten-interests-keep-their-memory`, `repeated-forgets-flood-the-log`, `nested-mutant-is-caught-only-by-luck`.

These passed at `a02c09d` already, by the lists (44): `forged-frames`, `cloned-directory`, `same-name-cell:init`, `restore-longer-lease`, `restore-stale-cache`, `TestOvertakenWriteIsNotAcknowledged`, `TestFenceFrozenBodyKeepsSuccessorOut`, `test_setuid`, `test_setsid`, `test_frozen_guardian`, `test_interactive_shell_survives_jeopardy`, `test_ctrl_c_does_not_stop_the_script`, `TestEvictedWaiterIsGranted`, `test_http_content_range`, `test_http_directories`, `test_watch_generation`, `test_watch_after_change_of_kind`, `TestRevokingAStolenProxyShutsTheThiefOut`, `TestARevokedNameComesBackAsAClient`, `TestAStrangerHoldsLittleMemory`, `TestOneStrangerKeepsNobodyElseOut`, `TestASmallCallCostsAReplicaLittle`, `TestOneTenantCannotTakeTheMastersRoom`, `TestOneTenantCannotTakeEveryParkedRead`, `TestAPrincipalWithNoRightsHoldsLittleMemory`, `TestForbiddenDeletionsStayOutOfTheLog`, `full-disks`, `TestCoreFullLogCellRestarts`, `TestManyWatchersOfOneBigFile`, `TestLapseKillsWatches`, `TestCoreMasterWithStuckStore`, `moved-cell`, `moved-cell-one-stays`, `long-election-timeout`, `far`, `TestSlowLinkCommit`, `TestHandoversKeepDeadHoldersLock`, `TestDialOutlastsLongOutage`, `test_elect_outlives_its_reader`, `test_watch_outlives_its_reader`, `test_closed_stderr_turns_jeopardy_into_death`, `TestGroupWatchKeepsCallersSlice`, `power-cuts`, `power-cuts-in-commands`.

## Not tried

The scripts' own controls, most of their other arguments, and the older tests that held from the start were not run. Nine older variants that no list names were run, and eight passed.
The ninth, `TestAFrameCostsAReplicaLittle`, saw an election on overloaded cores, and then passed three runs of three with little else running.
