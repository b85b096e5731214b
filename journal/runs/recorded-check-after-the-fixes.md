# The record of clients' requests, checked against the promises at `20be25a`

After the last fix, independent testing ran real processes under faults, recorded what clients sent and got back, and judged the record.
The commit was `20be25ab73bdb3538f6eb02cf1afc79b2e1babdb`. Every seed was new, and none was run twice. Up to 18 cells shared 28 cores, which were nearly full.
**No write was lost and no answer was wrong. Of 64 seeds, 63 passed; 95305 broke two bounds on waiting (R24 and R26).**

| check | seeds | minutes | faults | checks | passed |
|---|---|---|---|---|---|
| the first check | 94001 to 94040 (13 in TLS) | 118 | 2,340 | 37.5 million | 40 of 40 |
| the extended check | 95001 to 95010 (4 in TLS) | 30 | 736 | 15.1 million | 10 of 10 |
| the same, with the faults behind the latest fixes | 95103, 95106 (both in TLS), 95107, 95108 | 11 | 186 | 6.1 million | 4 of 4 |
| the same, with only a client's link narrow | 95201 to 95204 (1 in TLS) | 7 | 21 | 3.3 million | 4 of 4 |
| the same, with only a proxy's link narrow | 95301 to 95306 (2 in TLS) | 11 | 31 | 5.3 million | **5 of 6** |

The first check has one change, which was checked independently: it no longer removes a voter with nobody in its place, since that is now refused.
The first two rows read back 108,000 files, and judged 69,000 grants, 87,000 stale sequencers, 104 bad disks, 172 changes of membership, 36 restored backups and 4,647 long listings.
The added faults were a master deaf to large packets after a cut (4 times), two proxies that pass only small packets (1), a proxy with 60 to 120 kbit/s (4), and a master that was traced or short of CPU (12);
reboots of the whole cell with a damaged witness mark (2), an unreadable log (5) or reads that fail twice (3); and 13 frozen cachers beside three handovers at once. Conditional PUTs on a busy file ran throughout those four seeds.

## The failure

In 95305 one proxy could send only 1 Mbit/s for 13 s, while every other server was well. On one Go session **a read of 4 kB waited 8.3 s (R26), and watchers were late seven times, by up to 10.4 s (R24).**
That session has a 30 s lease, and also reads files of 256 KiB and long listings. It was not lost. The same fault was drawn three more times without a failure.
By reading, the bytes of a large reply count as an answer (`session/monitor.go`), so the client stays with that proxy. This was not traced or repeated, nor tried on earlier commits. It is now a known issue.
Those seeds were added because of the 4.99 s below.

## Longest waits, in seconds, while service was owed

| promise | bound | first | extended | added faults | narrow client | narrow proxy |
|---|---|---|---|---|---|---|
| R26, a call during a fault | 5 | 4.99 | 2.64 | 1.13 | 0.33 | **8.33** |
| R27, after an outage | 5 | 3.26 | 2.72 | 1.35 | 2.00 | 2.97 |
| R30, over HTTP | 5 | 1.60 | 2.09 | 0.55 | 0.09 | 0.22 |
| R24, a watcher | 7.3 | 6.03 | 2.79 | 1.35 | 2.00 | **10.40** |
| R41, a write of a cached name | 7.3 | 4.56 | 2.73 | 2.05 | 2.33 | 5.42 |
| R94, a silent cacher: one master, and handovers | 3, 5 | | 2.23, 2.56 | 0.08, 2.77 | 2.33 | 0.28 |

The 4.99 s left almost no margin. It was one large write in 94020 (TLS), while a proxy's link had 256 kbit/s and a follower was dead.

## Elections, R25, and what was not covered

**No election was unprovoked.** Each of 921 changes of master in the first check, and 532 in the next two rows, had a fault of a server in the 4 s before it. The last two rows had none while their clients ran. Three more came after the clients had ended, as the check killed the servers.
R25 never failed. By reading, the extended check can report it falsely, since it dates "nobody leads" only by the terms that `election.Current` saw. That did not arise, the judge was not changed, and the 1,954 terms that `Observe` named in the second and third rows were all in order.
Mixed releases (R33), loss of unsynced data, long round trips, clocks, full scale, fences, resolvers, revoked certificates, salvage, tooz and the README's known issues were not exercised.

## The simulator

50,000 new seeds ran at `823dd58`, whose simulator and cores are those of `20be25a`: 9200001 to 9240000, 600000001 to 600005000, and 1100000001 to 1100005000.
They made 1,763,247 faults, and none had a violation.
