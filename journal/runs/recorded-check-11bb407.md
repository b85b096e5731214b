# The record of clients' requests, checked against the promises at `11bb407`

Independent testing ran real processes under faults, recorded what clients sent and got back, and judged the record.
**No write was lost, no lock had two holders, and no session that was owed service was lost. This release gave no wrong answer.** Four ways to break the bounds on waiting were found and repeated.

## What ran

| check | seeds | size | result |
|---|---|---|---|
| the first check, unchanged | 91001 to 91040 | 120 minutes, 2,136 faults, 37.6 million checks | 39 passed; 91032 failed (find 1) |
| the extended check | 92001 to 92020, but for 92015 | with the next row: 70 minutes, 28.8 million checks | 17 passed; 92002 and 92012 failed (find 2) |
| the same, in TLS, with small packets, narrow links and slow disks | 92301, 92304, 92307, 92310 | | 92307 (find 3) and 92310 (find 4) failed |
| the same, with a client on a narrow link | 92401 to 92404 | a minute each | 92402 failed (the first lead) |
| the same, mixed with the previous release | 92104 to 92107, 92110, 92111, 92118, 92119 | four of them raised the version | all failed: see below |

Seed 92015 was stopped after its faults and before its last reads, to free the cores; its record up to then passes. No failed seed was run again.
Four or five cells shared eight cores, which were nearly full. **No election was unprovoked**: each of 844 changes of master in the first check, and 633 in the extended one, had a fault of a server in the 4 s before it.

The extended check adds a Python client; listings of 22,000 children; busy names; commits of 768 KiB and of 128 long names; a tiny cache; revocations and quotas; jobs under `bastion lock`; and timed writes behind silent cachers.
Its new faults are six kinds of flood, disks of 200 MB that fill, damaged files, faults during a snapshot, two faults at one instant, and reboots that need a vouch.
Forged records made every new judge object, except those of R75 and R83, which have no forgery. The previous release, run alone, failed R61 (69 torn listings) and R94 (11 s).

## Verdicts

Counts are of the first check and then of the extended one, without the mixed runs and those of the narrow client. k is a thousand and M a million.

| promise | verdict |
|---|---|
| R1 to R4, durability | Kept: 87k + 52k files read back; 153k + 85k uses of held sequencers; 33k + 18k after a release; 218k + 133k revisions. |
| R6 to R9, R37, locks | Kept: 55k + 32k grants; 70k + 38k stale sequencers refused; 212 + 55 late calls of frozen holders. |
| R10 to R16, R95, reads | Kept: 12M + 8M reads; 841k of busy names; 41k + 18k swaps; 340k + 159k listings; 952k + 598k reads of commits; 51k + 77k runs of reads in jeopardy. |
| R17 to R20, R28, sessions | Kept: 100 + 37 lost locks lasted their lease; 456 + 354 sessions outlasted an outage or their proxy. |
| R21, R29, R31, R34, recovery | Kept: 62 + 46 bad disks; 416 + 237 episodes; 32 + 3 copied or removed replicas; no crash or hang. |
| R22, R23, R50, R56, once | Kept: 641k + 236k pairs of Create and Delete; 9k + 5k tickets. |
| R24, watchers | **Broken** 35 times in 663k, up to 13.2 s (find 1). Extended: kept in 577k, up to 6.5 s; broken when find 3 was repeated. |
| R25, R62, R63, R98 | Kept: 758k + 543k events; 58k changes heard by recipes; 205k values; busy names heard of within 0.14 s with no fault. |
| R26, R27, 5 s | **Broken** 28 times in 566k, up to 14.3 s (find 1); and 6 times in 307k, up to 6.7 s (finds 3 and 4). |
| R30, 5 s over HTTP | Kept in 138k, up to 2.1 s. **Broken** 6 times in 68k, up to 6.6 s (find 4). HTTP calls in find 1 count under R27. |
| R41, R94, dead cachers | R41 **broken** 25 times in 128k, up to 14.0 s (find 1). R94 **broken** 8 times in 3k among handovers, up to 5.9 s (find 2); with one master, at most 2.4 s. |
| R32, floods | Kept: 54 paced floods with no other fault caused no election. |
| R38 to R40, R42 to R49, R51 to R55 | Kept: 23 + 7 lock-delays; 43 + 1 dead holders; 2,239 + 1,158 terms; 138k DNS answers; 45 backups; 150 changes of membership; 13 evictions. |
| R57 to R60, R68, R69, R91 | Kept: 4,392 queues; 6,624 false sequencers; 9,965 calls by dead handles; 2,688 foreign changes; 7,621 races of PUTs; 2,632 late Acquires; 3,299 oversize commits. |
| R61, R102, listings | Kept: 9,864 long listings by five routes, and 378k short ones, all exact and fresh. |
| R66, R75, R83 | Kept: 741 changes of job; 6 vouches; 3 cells at their cap. |
| R84 to R86, access | Kept: 122k calls after a revocation; 12k counts within a quota. |
| R105, Python | No wrong answer in 330k records. One wait of 6.3 s (find 3). |
| R33, mixed releases | No lost write or stale read. All eight runs had torn listings, only by `ls` (always the older program) and GET (none after all servers were upgraded). 92105 had waits of 7.5 s while every server was still old. For 92119, see the leads. |

## Finds

1. **In TLS, a master that cannot receive large packets stays for as long as that lasts, if two followers lose their connections to it.** Nobody is served through a proxy or a follower.
   Those two never connect again, presumably because a handshake needs large packets. The other two keep its quorum and complain, but it resigns only for three that it hears (`consensus/fitness.go`).
   It repeated 3 times in 3 with no load, for over 15 s. Without the cut, a new master served at once; in the clear the wait was 0.9 to 4.6 s.
2. **A silent cacher still holds up a write for as long as masters change, if now and then one lasts only milliseconds.** By reading, such a master never declares the wait that it inherited (`master/wait.go`).
   With three handovers at once each second, writes waited 9.8 to 13.9 s; with one, at most 2.5 s. The journal admits this case, but the known issues do not.
3. **In TLS, proxies whose links drop large packets keep their clients.** With two such of three, 34 calls waited over 5 s, and up to 11.1 s. In the clear the longest was 2.7 s.
   By reading, a proxy counts a failed link only when another takes its place, and in TLS none can be made (`relay/route.go`).
4. **A master whose work crawls, but which answers pings, stays.** Under strace, with 30 ms added to each sync, it never resigned in 11 tries of 10 s, and calls waited up to 8.7 s (10 s over HTTP, with retries).
   By reading, pings are answered outside the loop, and nothing judges the backlog. It was seen only under the extended check's heavier load, on busy cores.

## Leads

- After a client's own narrow link healed, a read on its session with a 30 s lease, which also moves large files, waited 6.4 s (92402), and 11.7 s (92119, mixed). That breaks R27. Shorter leases did not fail. The cause was not traced: it may be TCP's backoff, or the client's patience after slow renewals.
- In 92119, with a cacher on a narrow link and an older master, five writes waited up to 3.6 s. Four runs of this release alone had at most 2.35 s.
- Overlapping `bastion handover` commands caused several times more changes of master than were asked for.
- Finds 1 and 3 suggest repeating every test of a wrong MTU in TLS.

## Not covered

Loss of unsynced data (R5), long round trips, clocks (R93), the three failures of scale at full size (R35, R36), fences and resolvers (R64, R65), signals to jobs and cgroups (R67), gRPC watches (R70),
the times of R72 to R74 and R124 to R128 other than as 5 s, restores and salvage (R76 to R78), R79 to R82, certificates (R87 to R90), R92, R96, R97, R99, R101, R103, R104,
Python's forks, signals and tooz (R106 to R123), R129 and R130. Floods were paced, and a tenant's share was not measured.
