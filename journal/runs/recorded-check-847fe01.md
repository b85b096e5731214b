# The record of clients' requests, checked against the promises from `847fe015` to `a610b630`

Independent testing ran the unchanged programs as separate processes under faults, recorded what clients sent and got back, and judged that record.
**No confirmed write was lost and no answer was wrong. Two new bugs break P10, and one of them loses sessions.** No failed seed was run again.

## Finds

1. **After an outage, clients wait at servers that are still hung, and can lose their sessions** (R19, R27). Through the outage the Go client's limit on a handshake grows to 8 s, and it makes one handshake at a time.
   Five replicas were frozen for 43 to 45 s, and three came back. In each of four runs, 1 to 3 of 20 sessions expired, though the cell had been serving for 11 s or more. Calls waited for up to 15 s.
   With the replicas killed instead, or all five thawed, no session was lost and no wait reached 1 s. The Python client waited for up to 11.5 s in three runs, and lost no session.
   The check showed such waits in seeds 131023 and 131043. Seeds 131049 and 131058 showed waits of up to 17.1 s in TLS behind a wrong MTU, which stalls handshakes too; those two were not traced.
2. **If a master's link narrows and then its successor's, the cell stalls for up to 9.9 s** (R26, R30). That took over 5 s in 27 of 60 trials, including three at `847fe015`. It was first seen in seed 131067.
   By reading, followers that complained of one master are quiet about the next for a minute. With a wide second link, the longest wait was 0.3 s. With the second fault alone it was 3.0 s in 21 trials, and 5.3 s for one `Dial`.

## What ran

Six or seven cells shared ten cores, which were nearly full. Each seed ran the newest commit at the time, so later commits had fewer seeds. `a610b630` had only four directed ones, and nothing later was tested.

| run | seeds | size | result |
|---|---|---|---|
| the check, unchanged, at `847fe015` | 130001 to 130021 | 61 minutes, 556 new masters, 18.6 million checks | All passed. The longest waits were 2.98 s under R24, 3.26 under R26, 3.09 under R27, 1.34 under R30 and 3.50 under R41. |
| the same at `630f71f4` | 130024, 130025 | 6 minutes, 1.8 million checks | Both passed. |
| the extended check, `8f6a8805` to `630f71f4` | 131001 to 131074, but for 131012 | 221 minutes, 1,782 new masters, 64.2 million checks | 67 of 73 passed. Five showed the finds, and one a bug of `a02c09d`. |
| narrow links into masters | 131101 to 131109 | 93 trials | Find 2 and its controls. |

Seed 131025 lost two sessions (R20) under a master of `a02c09d`, when a frozen proxy of that release woke. That matches the old release's bug of an old KeepAlive that ends a grace period, which has since been fixed.

The first six extended seeds were reported as breaking R85. The new judge had taken its own placeholder for a call. It was mended, and the same records then passed.

## What the extended check adds

It has the earlier additions, which had never reached a verdict: hasty `Acquire`s, `Redial`, HTTP callers at a cut-off follower (now with a certificate), and handovers to a stalled successor. Every seed of that theme passed.
Three tenants now also use trees whose files, ACLs and lists change at random, and each answer must come from a state of a model, in linearizable order.

| | promise | verdict |
|---|---|---|
| R85 | Tenants get only what they may, through caches, watchers, locks and HTTP. | Kept: 1,402,534 answers, and 46,093 locks whose sequencers stayed good. |
| R84 | Nobody is refused without cause. | Kept: 579,589 refusals. |
| R57 | Waiters are granted in order. | Kept: 236,615 checks. |
| R58 | A sequencer cannot be made up. | Kept: 46,093 forgeries. |
| R59 | A handle keeps to its node. | Kept: 14,102 answers. |
| R60 | An ephemeral file is its owner's. | Kept: 43,746 attempts. |
| R86 | Quotas of files and bytes hold. | Kept: 65,797 checks. |
| R5 | Changes are synced. | Kept through 321 shutdowns of a replica's ext4 file system without a flush. No run showed that this fault catches a missing sync. |
| R75 | A truthful vouch loses nothing. | Kept: 18 vouches. |
| R33 | Releases can be mixed. | No wrong answer in 12 runs, of which four upgraded from `a02c09d` and raised the version. |

Forged records made the judge object under R57, R59, R84 and R85. In a cell that `a02c09d` founded, R16 now allows that release's cache lease of 4 s. Nobody but their author has checked these changes.

## Reading, and leads that are left

The master's invalidations, waits, expiry and reads, the state's ACLs, locks and lanes, the client's cache, and consensus's elections, lease and membership were read. That showed no way to lose a write or to serve a stale one.

- A `Dial` that is given many proxies, most of them hung, should take over 5 s by the cause of find 1, even with no outage. That was not tried.
- An empty disk now takes its id only once its admission is committed. If the master goes before that, the disk adds nothing to an election that needs every voter. No seed showed a cell that stayed down.
- A cell that was shrunk to three and needs a vouch after two reboots was not drawn.
- Not tried: drifting clocks, long round trips (the kernel had no `netem`), damaged bytes, full disks, cells founded with three or seven, paged listings, fan-outs to over 32,768 cachers, and revoked certificates.
