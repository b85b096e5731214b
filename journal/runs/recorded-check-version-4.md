# The recorded check, with cell version 4

An independent review recorded what clients sent and got back under faults, and judged it against each promise.
**In 45 runs, of 134 minutes and 29 million checks, nothing was lost and no answer was wrong.** Six runs failed: one because the check was out of date, and five through waits, which cost eight sessions.

The review listed the new promises from the documents, and added faults and judgements for them:

| theme | faults | judged by |
|---|---|---|
| `grace`, `zone` | outages beside sessions with their own grace period; a holder dies with the master | R60, the period granted; R61, the lock moves neither early nor late |
| `strays` | every list begins with two other cells, one of them a namesake | R62, no stray is used |
| `bytes`, `flip-length` | bytes are altered on links, and in proxies' memory | the old judgements |
| `altered` | a replica's records, files or memory are altered | the old judgements |
| `upgrade` | from `b30bd03c` under faults, with its clients; one replica goes back for a while | R64, the version rises, by command or by itself |
| `resize` | five to seven or three and back; former members and two present ones return on old images | R65, sets of voters overlap |
| `away`, `away-old-disks` | one or two machines are away for a minute, and the rest reboot, or two are rolled back | R66, no vouch is needed |
| `laggard` | two followers die as soon as a third, back after 90 s, is ready | the old judgements |

A second review [has read those additions](#after-the-last-fixes). They do not cover wall clocks, stopped clocks, failed syncs, a log's expiry after a week, or Python.

## An altered length

A frame's checksum could be checked only once all of it had come. So one enlarged length made the reader swallow every later frame, and each of their bytes passed for progress.
A proxy then served nothing for the rest of the run, over 70 s, and three sessions that were pinned to it were lost. `b30bd03c` does the same.
A timer would not serve, since a large frame on a narrow link looks just the same. So the checksum's field now repeats the length, which costs four bytes a frame.
Seeds 610013 and 610025 showed it, and pass with that first fix (`588da083`).

## A follower that has yet to apply

A master's answers now wait until a majority has *applied* the log. A rebooted follower held the log after 2 s, and passed `/readyz` with 1,900 of 10,400 entries applied.
When two others died the cell answered nothing for 12.6 s, and five sessions with short grace periods were lost. Beside it `b30bd03c` went on serving, so this is a cost of confirmation.
Seed 610024 found it, and 610036 isolated it. The cores were crowded: in a calmer run the follower had caught up in 3 s.

The second fix (`fce2d7c4`) keeps such a replica `behind`, so whoever waits for `/readyz` is safe. **It does not shorten the wait,** and 610036 passes because the check waits for `/readyz` too.
The master still counts that follower as spare, which is a known issue. The repeat of 610024 had the same pause, but too little of it was owed to fail.

## The other failures

- 610008 ran the check as it was, which did not know `--images-destroyed`. It now destroys its images and gives that word when a refusal asks for it.
- In 610005, in TLS, calls waited for up to 10 s of owed time. The trouble began with no fault, as every client process stalled, so it is taken for starvation. That is not proved:
  neither `b30bd03c` nor the new program waited when the seed was run again.

## Every run

Four or five seeds shared five to seven cores with other work, which is less than the core and a half that each should have. The load is that of the whole machine, of 32 cores.

| seed | theme | program | load | result |
|---|---|---|---|---|
| 610001 to 610004, 610006, 610007, 610009 | their own, in the check as it was | `fc3f1b0c` | 80 | passed |
| 610008 | `storm`, likewise | `fc3f1b0c` | 80 | **R54** |
| 610015 | `altered` | `72d6883d` | 121 | passed |
| 610012 | `upgrade` | `72d6883d` | 117 | passed |
| 610013 | `bytes` | `72d6883d` | 111 | **R24 R27 R41** |
| 610011 | `resize` | `72d6883d` | 108 | passed |
| 610019 | `zone` | `72d6883d` | 96 | passed |
| 610016 | `away,away,away-old-disks` | `72d6883d` | 101 | passed |
| 610018 | `strays` | `72d6883d` | 107 | passed |
| 610021 | `grace` | `72d6883d` | 115 | passed |
| 610025 | `flip-length` | `076977f9` | 170 | **R24 R27 R28 R41** |
| 610005 | `members` | `076977f9` | 185 | **R24 R26 R30 R41** |
| 610025 again | `flip-length` | first fix | 202 | passed |
| 610022 | `resize` | `076977f9` | 195 | passed |
| 610024 | `away-old-disks` | `076977f9` | 189 | **R27 R41** |
| 610023 | `upgrade` | `076977f9` | 189 | passed |
| 610010 | `mixed` | `076977f9` | 172 | passed |
| 610013 again | `bytes` | first fix | 179 | passed |
| 610028 | `bytes` | first fix | 183 | passed |
| 610027 | `altered` | first fix | 181 | passed |
| 610029 | `upgrade` | first fix | 292 | passed |
| 610026 | `zone` | first fix | 300 | passed |
| 610035 | `members` | first fix | 442 | passed |
| 610024 again | `away-old-disks` | first fix | 496 | passed |
| 610031 | `away` | first fix | 496 | passed |
| 610038 | `storm` | first fix | 349 | passed |
| 610034 | `upgrade` | first fix | 306 | passed |
| 610036 | `laggard` | first fix | 306 | **R24 R26 R27 R28 R30 R41** |
| 610041 | `resize` | first fix | 267 | passed |
| 610005 again | `members` | first fix | 266 | passed |
| 610042 | `altered` | first fix | 271 | passed |
| 610043 | `bytes` | first fix | 271 | passed |
| 610036 again | `laggard` | both fixes | 248 | passed |
| 610054 | `disks` | both fixes | 243 | passed |
| 610044 | `upgrade` | both fixes | 238 | passed |
| 610063 | `strays` | both fixes | 164 | passed |
| 610060 | `mixed` | both fixes | 164 | passed |
| 610061 | `away-old-disks` | both fixes | 164 | passed |
| 610065 | `upgrade` | both fixes | 164 | passed |

## Controls

Forged records made R60, R61 and R62 object. R64 has no control. These runs show that the other additions can fail, or compare waits:

| seed | theme | program | result |
|---|---|---|---|
| 610013 | `flip-clients,flip-proxy-memory` | `b30bd03c` | **R11 R14 R22 R24 R27 R41 R56** |
| 610015 | `alter-store,alter-memory` | `b30bd03c` | **R21 R31** |
| 610025 | `flip-length` | `b30bd03c` | **R24 R27 R28 R41** |
| 610018 | `strays` | `b30bd03c` | **R27 R62** |
| 610016 | `away` | `b30bd03c` | **R66** |
| 610032 | `replace` | new; the judge is not told that images were destroyed | **R65** |
| 610005 | `members` | `b30bd03c` | **R65** |
| 610036 | `laggard` | `b30bd03c` | passed |

## After the last fixes

A second independent review read the additions, and found no judgement of safety weakened. Two things are narrower: the check gives `--images-destroyed`
whenever it is asked to, so it cannot see a needless refusal; and releases are mixed in the order of an upgrade, no longer at random.

It then ran 47 new seeds, 16 at a time on 32 cores, at loads of 217 to 260. **No data was lost and no answer was wrong. Two runs broke promises of service; neither is fixed, and neither was run again.**

| seeds | themes | program | result |
|---|---|---|---|
| 620001, 620002, 620004 to 620010 | their own | `da1f9433` | passed |
| 620003 | `proxies` | `da1f9433` | **R28** |
| 620011, 620014, 620015, 620018, 620020, 620028 | `grace`, `strays`, `bytes`, `altered`, `resize`, `upgrade` | `da1f9433` | passed |
| 620012, 620017, 620021, 620023, 620024 | `zone`, `flip-length`, `away`, `away-old-disks`, `laggard` | `3f2dd1b9` | passed |
| 620029 to 620031, 620032, 620033 | `upgrade`, `altered`, `resize` | `3f2dd1b9` | passed |
| 620040, 620041, 620044 to 620046, 620048 | their own | `3f2dd1b9` | passed |
| 620051 to 620060 | their own | `de8ceb0d` | passed |
| 620061 to 620064 | `grace`, `strays`, `altered`, `resize` | `de8ceb0d` | passed |
| 620065 | `upgrade` | `de8ceb0d` | **R27 R41** |
| 620066, a control besides | `lie` | `de8ceb0d` | failed, as it must: R1 R23 R24 R27 R28 R41 |

- In 620003 a `Sticky` client with a lease of 3 s was cut off from two proxies and three replicas, and 0.2 s later the third proxy from the cell. It could reach the master,
  but had no renewal for 5.8 s, and lost its session. The cause is not known, nor whether `b30bd03c` does the same.
- In 620065 a replica was upgraded, rolled back and upgraded again, while two others were cut off. At the last start it found its witness changed, presumably by the earlier release's run,
  and so was not proven. The cell had no master for 24 s, until the split ended. That test of the witness is new since `b30bd03c`.
