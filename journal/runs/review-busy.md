# An independent review of busy names

It covers [busy names](../../internal/core/RULES.md) (C9), listings that travel as edits, the one window for
fan-outs, and the cache lease of 2.3 s. All runs were on at most 8 cores of a 32-core machine that other work held at load averages of 65 to 130.

## What broke

No stale read or lost change was found. Each of these was reproduced on the cores, and then mended.

| | reproduction | mend |
|---|---|---|
| Edits over several steps named entries that had come and gone, to any caller that claimed to know an old version (A1). | `TestEditsNameOnlyEntriesOfTheListingThatTheyLeadTo` | The proxy sends a blank in place of such an entry. |
| A client with more than 64 watches of busy names heard late of changes to any name. Its other polls waited for the next KeepAlive, up to 2 s. | `TestWatchesOfManyBusyNamesDelayNoOther` | A long poll that has waited 100 ms for room is sent as a short one. |
| One name's large fan-outs used up the budget, and so put off the only watcher of another name that changed twice in a row (P11). | `TestLargeFanoutsDoNotDelayTheWatchersOfASmallOne` | A name's watchers are put off by at most 1 ms for each of them. |
| The reads of an older client never counted as repeats, so a busy name was not cached again however often they came (P12). | `TestReadsOfOldClientsLetABusyNameBeCachedAgain` | All reads of a version count, and three for each cacher are enough. |

## What held

- **The simulator** had no violation in 8,000 seeds. Its counts for seeds 1 to 1,000 follow, beside those from before busy names (`bin/bastion-lab sim --seeds 1-1000`).

  | path | times | seeds | before: times | seeds |
  |---|---|---|---|---|
  | a name became busy | 3,260 | 644 | | |
  | it was cached again for its reads | 614 | 221 | | |
  | it was cached again once quiet | 1,156 | 416 | | |
  | a watcher was put off | 3,770 | 117 | | |
  | a listing was sent as edits | 2,956 | 168 | | |
  | a cache hit | 8,937 | 682 | 12,426 | 694 |
  | a revalidation found an entry good | 1,237 | 340 | 1,588 | 362 |
  | a list invalidated a whole cache | 548 | 108 | 636 | 101 |
  | a declared wait outlived its master | 416 | 151 | 330 | 131 |

- **Mutants.** Every one of C1 to C8, F1 to F5 and A2 is still caught, and so are 20 new ones. The simulator alone catches 12 of the new ones within 400 seeds.
  It did not catch a revocation that may be busy in 1,500, so that rule rests on the script `acl_revoke_busy`.
- **Old and new.** 29 tests of `lab/promises`, those of caches, watches and load, passed with the client of `a02c09d` and the new servers, and the other way round. No run mixed those two releases within one cell's servers.
- **The lab's tests** `promises`, `hostile`, `security`, `upgrade` and torture pass with the shorter lease. A first run had two of those packages at a time on four shared cores.
  In it `TestLoadAsShipped` and `TestLoadOfFleetThroughLossOfServers` lost sessions, and the hostile tenant's bystander timed out. They passed with eight cores to one package.
  To see whether the new code is the more fragile when starved, we ran `hostile` twice on two cores with each release. All four passed, and the bystander's slowest call took 6.9 and 8.3 s
  with the old release, and 3.8 and 6.6 s with the new. We made no such comparison for the other two.

## Tests that had been changed

| test | as strict as before? |
|---|---|
| `failover_wait`, `failover_wait_scan`, `acl_revoke_list` | Yes. Each allows less time than it did. |
| The scripts' cache lease of 4 s | Yes. At 2.3 s the scripts of F5 would be over before their failover. The others differ only as the shorter wait explains. |
| `TestWriterWhoKeepsCausingLargeFanouts…`, `TestReadDoesNotWaitForAWatch…`, `TestAProxyWithAMinorityInAnOutage…` | Each tested a rule that was replaced on purpose, and tests the new one as closely. |
| `TestASlowMasterIsSentNoMoreKeepAlives` | Yes, but its renewals take no time. Those that take over 150 ms now do bring more KeepAlives, up to 74% more. `TestSlowRenewalsKeepTheCacheWithAtMostTwoKeepAlivesInALease` holds them to that. |
| `TestAddressesThatLeadNowhere…` | **No.** The new dial beside a hung one let it pass with the rule that it tests removed. It now also has handshakes that hang, and fails without the rule. |

## Suspected from reading, and left

- Edits still tell a caller how many entries an earlier version had, and where. Only a proof that it has that version would close this.
- Histories are not shared out by principal. One that keeps 16,384 names changing keeps every other name from becoming busy.
- Nothing rations invalidations. Many names with many cachers, each changed less than once a second, never become busy. Each fan-out also has at least 256 frames in flight, so many of them together exceed the window.
- A name with a thousand watchers can still be put off for a second by another principal's fan-outs.
- An older client with more than 64 watches of busy names still waits for its next KeepAlive. It also sends one every 1.15 s to a cell with the shorter lease.
- The held reads of watches count against the master's pool for reads, which has room for about 400,000.
