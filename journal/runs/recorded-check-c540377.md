# The record of clients' requests, checked against the promises at `c540377`

Independent testing ran real processes under faults, recorded what clients sent and got back, and judged the record. It also read the cores.
**No write was lost, no read was stale, no lock had two holders, and no session that was owed service was lost.** All 40 new seeds of the check passed. Two lesser bugs were found in added runs.

## Finds

1. **The Go client drops some `IfACLGeneration` guards.** `IfACLGeneration(0)` is no guard at all, and of two such guards in one step only the last is tested. The change then succeeds where its documentation says that it fails.
   This showed in 2 runs of 2, with no fault. The Python client refuses a 0, and the Go client refuses two guards of the other kinds. `bastion acl set` relies on the 0, so a fix must change that too.
2. **Small calls can wait over 5 s at a proxy that can receive only 256 kbit/s** (R26, R27), while every other server is well. A write of 10 bytes took 5.2 s in seed 110058.
   With that fault alone, 2 faults of 77 did the same (5.7 s and 6.0 s, both in 110070). All three were in TLS, on full cores. With 100 Mbit/s, 13 faults cost at most 0.11 s.
   The cause was not traced. By reading, to find that a proxy is congested and to move takes most of the 5 s. The known issues about narrow proxies concern replies, or large calls.

## What ran

Four cells shared seven cores, which were full. No failed seed was run again with the same fault.

| run | seeds | size | result |
|---|---|---|---|
| the check | 110001 to 110040 | 118 minutes, 36.0 million checks, 902 new masters | 40 of 40 passed |
| mixed with `a02c09d`, at cell version 2 | 110041, 110044 to 110046, 110048, 110049 | 18 minutes, 5.4 million checks | 4 passed; the judge objected to 2 under R16 (see below) |
| changes of membership among splits, crashes and bad disks | 110051 to 110054 | 12 minutes, 50 changes | 4 of 4 passed |
| small packets, narrow links, slow disks and cut links | 110055 to 110058 | 12 minutes, 99 faults | **110058 broke R26** |
| outages of about a grace period | 110059, 110060 | 7 minutes, 6 outages | 2 of 2 passed |
| only 256 kbit/s into a proxy | 110061, 110062, 110064, 110067, 110070, 110073, 110076 | 23 minutes, 77 faults | **110070 broke R26 and R27** |
| a new client with an exact model | 110001 to 110008 | 34 minutes, 694 faults | 8 of 8 passed |

In the 40 seeds the longest waits were 1.91 s under R24, 3.35 under R26, 3.69 under R27, 2.12 under R30 and 3.21 under R41. Forged records made the judge object under each of 45 promises.

**The check was changed in one respect**, for the seeds that end in 0, 5 or 8 and for the added runs. A voter can no longer be removed alone, so the step that removes a member and adds it again now first requires that refusal.
It then uses two swaps, or shrinks the cell by two and grows it again. At cell version 2 it is as before. Service is now also owed while three of five voters are well beside a learner,
and a repeated removal counts as done only if the cell says that it has no such member. The judge is unchanged. This change has yet to be checked by somebody who did not write it.

**The two objections under R16 are the judge's mistake.** It allows this release's cache lease of 2.3 s, but a master of `a02c09d` grants 4 s, which is also the figure in the list of promises.
In 110046 every replica ran the older release throughout. In 110048 an older replica was master at the last renewals before the cut. A copy of the judge that allows 4 s passes both records.

**The model** is one caller that drives six sessions of three principals, and knows what every answer must be: files, directories, ACLs, lists, ephemeral files, handles, queues of locks, and watchers.
Cells of three and five had masters and proxies killed and frozen, were killed and rebooted whole, and had restarted and wiped replicas made master. Three runs began on `a02c09d`, mixed the releases, and raised the version.
It judged 102,826 commits, a million reads (450,527 from caches) and 25,077 queues. It objected when every disk was rolled back on purpose.

## Verdicts from the record

The counts are those of the 40 seeds.

| | promise | verdict |
|---|---|---|
| R1 | acknowledged writes survive | Kept: 85000 files read back at the end. |
| R2 | grants survive | Kept: 146728 sequencers honoured while held. |
| R3 | releases survive | Kept: 31091 sequencers refused after a release. |
| R4 | revisions rise and never repeat | Kept: 208788 revisions. |
| R6 | no conflicting holders | Kept: 48133 holds that were over before the next conflicting grant. |
| R7 | sequencers rise | Kept: 52598 grants. |
| R8 | a stale sequencer fails a check | Kept: 33280 sequencers refused after the next grant. |
| R9 | a stale sequencer guards no write | Kept: 32161 guarded writes in the order of their sequencers; 33743 sequencers refused after the next grant. |
| R10 | reads are fresh | Kept: 1861770 first and last reads of a value; 8690344 like reads between those; 555531 reads of an absent name. |
| R11 | reads return what was written, whole | Kept: 3013866 contents that match their generation; 3020684 values that had been written. |
| R12 | compare-and-swap | Kept: 6555 conflicts that had a cause; 38570 swaps that followed what they named. |
| R13 | listings are fresh | Kept: 325864 listings; 23158 members that stayed gone. |
| R14 | commits are atomic | Kept: 2176 conflicts that had a cause; 909780 first and last reads of a value; 14809 reads of an absent name; 2223 refused writes; 13311 swaps that followed what they named; 720113 values from a write that was not refused. |
| R15 | no read in jeopardy | Kept: 65111 runs of reads. |
| R16 | no read without a cache lease | Kept: 3907 runs of reads by a client cut off for a cache lease. See also the mixed runs. |
| R17 | locks last for the lease | Kept: 7 JSON sessions that ended no sooner than promised; 50066 locks kept until let go; 117 lost locks kept for the whole lease. |
| R18 | ephemeral files last for the lease | Kept: 3264731 members listed while alive. |
| R19 | sessions outlast an outage | Kept: 314 sessions that went through one. |
| R20 | sessions outlast their proxy | Kept: 19 sessions that went through one. |
| R21 | a bad disk repairs itself | Kept: 60 bad disks that caught up by themselves. |
| R22 | at most once | Kept: 587100 create-delete pairs that went well; 124 pairs with an error; 3013866 sightings of a value at its one generation. |
| R23 | an error means no effect | Kept: 60 names left by a pair that may have left them; 124 pairs with an error; 4568 refused writes; 1575712 values from a write that was not refused. |
| R24 | watchers are told the latest | Kept: 633694 changes heard of; 71144 watchers that ended only with their session. |
| R25 | events are true and in order | Kept: 725940 events; 591138 events in order. |
| R26 | a fault costs at most 5 s | Kept: 9356 Dials; 383487 calls. **Broken in the added runs** (find 2). |
| R27 | service within 5 s of an outage's end | Kept: 2509 Dials; 47357 PUTs; 101741 calls. **Broken in the added runs** (find 2). |
| R28 | a fault costs no session | Kept: 52621 faults that sessions went through; 106 sessions lost through trouble of their own. |
| R29 | no operator is needed | Kept: 421 episodes after which the cell became whole by itself. |
| R30 | a fault costs an HTTP caller at most 5 s | Kept: 126371 PUTs. |
| R31 | nothing crashes, halts or hangs | Kept: 400 clients that finished their calls; 1535 processes that did not end by themselves; 200 replicas that did not halt; 200 sound disks not set aside. |
| R33 | mixed releases | Kept: 6 further seeds had no lost write or wrong answer. See above for R16. |
| R34 | one of each | Kept: 11 runs with copied or removed replicas about, and no wrong answer; 27 such replicas. |
| R37 | paused holders | Kept: 177 late calls of a holder that was frozen as its lock moved. |
| R38 | lock-delay | Kept: 26 lost locks that nobody got for the delay. |
| R39 | a dead holder's lock moves on time | Kept: 4 locks that moved within a lease and a grace period; 42 locks that moved within their lease. |
| R40 | the lease that is granted | Kept: 210685 renewals no longer than that; 13619 sessions. |
| R41 | a dead cacher costs a cache lease | Kept: 122978 writes of cached names. |
| R42 | an expired session stays so | Kept: 14 later calls refused. |
| R43 | Close frees everything | Kept: 1666564 members gone after a Close; 9137 sequencers refused after a Close. |
| R44 | no claim is left behind | Kept: 27 claims only of dead sessions; 2192 queues looked at after the run. |
| R45 | busy means busy | Kept: 10742 refusals that had a cause. |
| R46 | election.Lead | Kept: 2050 holds that were over before the next conflicting grant; 2180 runs of the function that were alone. |
| R47 | election.Current | Kept: 813860 answers no older than an earlier one; 762822 answers that named the one who was leading. |
| R48 | DNS | Kept: 90091 answers that named the one who was leading. |
| R49 | files over HTTP | Kept: 2821 conflicts that had a cause; 62974 first and last reads of a value; 1081 reads of an absent name; 7631 refused writes; 10360 swaps that followed what they named; 550745 values from a write that was not refused. |
| R50 | tickets | Kept: 9136 tickets answered alike by two gateways; 128830 values from a write that was not refused. |
| R51 | exit statuses | Kept: 610 conflicts that had a cause; 2804 first and last reads of a value; 45 reads of an absent name; 610 refused writes; 695 swaps that followed what they named; 45284 values from a write that was not refused. |
| R52 | backups | Kept: 35 backups restored; 5655 first and last reads of a value; 7737 reads of an absent name. |
| R53 | SIGTERM | Kept: 83 servers that ended well on SIGTERM. |
| R54 | changes of membership | Kept: 21 bare removals of a voter that were refused; 128 changes of membership. |
| R55 | eviction | Kept: 13 evicted sessions renewed no more. |
| R56 | only documented errors | Kept: 278689 errors. |

## Verdicts on promises that the record does not cover

| | promise | verdict |
|---|---|---|
| R12 | guards on an ACL's generation | **Broken** (find 1). |
| R24 | watchers of directories, and of files | Kept: 33,582 and 32,731 times at the latest state. Their speed was not judged. |
| R43 | Close starts no lock-delay | Kept: 856 locks, about half of them with a delay of a minute. |
| R57 | waiters are granted in order | Kept: 1,982 waiters. |
| R58 | a sequencer cannot be altered | Kept: 12,638 forgeries. |
| R59 | dead handles | Kept: 10,831 calls. |
| R60 | others' ephemeral files | Kept: 3,812 steps. |
| R61 | `Entries` | Kept: 114,427 calls, for small directories only. |
| R76 | a restored cell waits | Kept in one restore, through eight commands to hand over: a write after 8.5 s, an ephemeral file after 123 s, and a lock after 184 s with a higher sequencer. |
| R77 | `Redial` keeps to its cell | Kept in that restore. `Lead` was not tried. |
| R84, R85 | ACLs and revocation | Kept: 138,935 reads, 22,765 changes and 3,601 locks refused; 163 waiters and 1,852 watchers that lost their right. |
| R86 | quotas | Kept for files: 30 rounds of 40 racing creations beside a handover made exactly 10 each. |
| R91 | bounds | Kept for four bounds of a commit: each error named its bound, and nothing changed. |
| R94 | a silent cacher | Kept: 36 writes waited at most 2.30 s, or 2.42 s with a handover. |
| R101 | `Fetch` delays no writer | Kept: 36 writes took at most 9 ms. |

The directed trials from R76 on ran three times, and only the last reached the restore. The first two stopped on mistakes of the script: a frozen proxy that was continued early, and a restore under the old name.

R35 and R36 were tried only in the small. R62, R63, R71 to R74, R95, R100 and R102 were tried only through the rows above.
**These were not tried:** R5 (loss of unsynced data), R32, R64 to R70, R75, R78 to R83, R87 to R90, R92, R93 (clocks), R96 to R99, and R103 to R130.

## Reading, and leads that are left

The master's invalidations, waits, expiry and handovers, the client's cache, calls and watches, the proxy's cache, the state's drafts, locks and lanes, and consensus's elections, lease and membership were read. That showed no way to lose a write or to serve a stale one.
Storage was read only in part.

- The check's new step can leave a cell at three voters for a while. If two of those reboot, the cell needs a vouch, as is documented, though R29 in the saved list promises otherwise. No seed drew that.
- A cell that shrinks from five to three stops if two of those three lose their disks just then. The guarantees admit that, but the known issues list it only for cell version 2. It was not tried.
- The page on upgrading does not mention that the default cache lease is 2.3 s, where `a02c09d` had 4 s.
- Find 2 should be traced, and tried on idle cores and at other rates.

## What became of these

The [dropped guards](../bugs/guard-of-an-acl-went-untested.md) were then mended, and the page on upgrading now gives the cache lease. [The waits at a narrow proxy](../bugs/small-calls-wait-behind-other-clients-uploads.md) were traced, and are a known issue.
An independent review found the check's change weaker in one step, and [made it as strict](testing-clients-and-tools-fixes.md).
