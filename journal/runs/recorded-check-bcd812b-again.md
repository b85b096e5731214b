# The record of clients' requests, checked against the promises at `bcd812be`

Independent testing ran the unchanged programs as separate processes under faults, recorded what clients sent and got back, and judged that record.
**No confirmed write was lost, no answer was wrong, and no new bug was found. One known issue broke P10 again.** No failed seed was run again.

## What ran

There were 60 runs, with seeds from 170001 to 170064: 145 minutes, 1,512 new masters and 45 million checks. Three cells shared seven cores, which were nearly full.
Twenty-one runs were in TLS, and sixteen mixed this release with `847fe015` or `a02c09d`.

| check | runs | result |
|---|---|---|
| the reviewed check, unchanged | 5 | All passed. |
| the earlier extension, unchanged | 1 | It passed. |
| the extension with the stricter judge | 8 | All passed. |
| the same with new requests and faults | 46 | 39 passed. The other seven are below. |

In the runs that passed, the longest waits were 2.36 s under R24, 3.13 under R26, 3.24 under R27, 2.49 under R30 and 4.16 under R41.

## The seven runs that failed

| seeds | verdict | what happened |
|---|---|---|
| 170041, 170062 | R26 | **A known issue.** With narrow links into two successive masters, three `Dial`s took 5.3, 5.8 and 7.6 s, in 2 of 14 trials. The README says 5 to 7 s. With a wide second link, eight trials had no wait over 2.41 s. |
| 170032 | R56 | The clients used the library of `a02c09d`, and two `Acquire`s were shed. That is the old library's bug, which has since been fixed. |
| 170043 | R88 | A revoked client read from its cache for up to 4.6 s. The new verdict allows 2 s and a cache lease of 2.3 s, but the masters ran `a02c09d`, whose cache lease is 4 s. The verdict is too strict for that release, and was left so. |
| 170037, 170055 | R56 | A client that was pinned to one proxy refused to dial it while that proxy's certificate was expired or revoked. That is documented. |
| 170048 | R56 | Three disks of five had been filled, and writes were refused because the cell was full. That is documented. The refusals ended about 1.3 s after two of the disks had room again. |

## The change to the judge

It has yet to be reviewed by somebody else.

- A watcher's events are now dated from when `Watch` was called, and not from when it returned. That accepts more in one way: an event of absence no longer proves a deletion that came while the call was under way.
- An event must now be no older than any state that was known when `Watch` was called. Before, the freshness of an event was not checked at all.
- If the cell's version cannot be read, the run fails to set up, and a record without a version fails R16. Before, a version of zero was allowed the cache lease of 4 s.

A forged stale event and a forged version of zero each passed the old judge and failed the new one. On three records, the check's own forgeries were caught for every promise but R38 and R39; those records had no theme of dead holders.

## What was added

Nobody but their author has checked these additions.

| request or fault | how much | result |
|---|---|---|
| A principal is revoked while it uses every server, by frames and by HTTP. | 7,247 later attempts | All were refused in time, but for the three of seed 170043. |
| Certificates are renewed and the old ones revoked; the authority is replaced; a running server is revoked or expires. | 36, 12 and 24 times | No promise was broken. |
| Tenants use trees whose ACLs and lists change (from the earlier extension), now under all these faults. | 954,716 answers and locks, and 354,505 refusals | R84 and R85 were kept. |
| `raise-version` is asked for while replicas restart on either release. | 17 attempts, and two rolling upgrades | None succeeded beside an old replica. |
| A stopped replica's files are damaged, cut or deleted; a running one's have bits flipped. | 31 and 8 times | No wrong answer. Only one running replica was seen to meet its damage. |
| Replicas are killed again and again as they start, with power cuts. | 214 kills of one to five replicas | Nothing was lost, and no sound disk was set aside. In all runs together, 386 disks lost what was not synced. |
| System calls fail with EIO; disks fill. | 34 and 13 times | Nothing was lost. Many of the injected errors met no call. |
| A listing of 1,500 long names slides by commits. | 6,027 listings | Each was one moment's view, and fresh. |
| Cells of three; servers with monotonic clocks that are far apart; values of 80 KB; locks whose long paths are deleted and made again; clients built with the two earlier libraries. | a few runs of each, and one for each library | No promise was broken, but for seed 170032. |

## Reading, and leads that are left

Elections, the master lease, the witness, expiry and handover, invalidation and inherited waits, ACLs and lists, the screening of claims, idle locks, the client's cache and the reloading of certificates were read. That showed no way to lose a write or to serve a stale one.

- A follower or master whose log cannot be written stops at once, but under load it printed why and exited only some seconds later. One that was killed within 2 s left no reason in its log.
- New certificates reached all holders almost at once. A slow or partial distribution was not tried.
- A revoked principal's gRPC streams and HTTP watches were not tried.
- Not tried: clocks whose rates differ, long round trips, cells of seven, fan-outs to thousands of cachers, and a raise of the version that races with a downgrade.
