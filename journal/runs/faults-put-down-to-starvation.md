# Faults that were put down to a starved machine

Each had been seen once. They were tried again at `5ce4f272`, on three cores of a machine whose load average was 55 to 104. Two or three cells shared those cores, often with compilers and tests.
**No run lost data or gave a wrong answer. Three broke a limit of time.** No defect was found, and nothing was changed. A seed fixes the faults and not the timing, so a pass does not explain the first failure.

| first seen | run again as | result |
|---|---|---|
| [A removal found no master for two minutes](review-of-running-shards.md) | `torture --seed 72 --duration 3m`, with shards on threads and `-race` | Its one addition and removal took 27 s. No race. **35 violations; the five printed are waits of up to 27 s in one trial of P10.** |
| | the same without `-race` | 131 faults, two such removals, no violation |
| | and with `--trials dead_follower_and_sick_master`, which is that trial | five trials; the longest wait was 1.1 s |
| [A recovery took 53.5 s](review-of-notice.md) | `TestTortureAsIfLarge -large.seed 3 -large.for 3m`, whose thresholds differ a little | 120 faults, no violation; the slowest recovery took 8.4 s |
| [A master lost its term on slow links](review-of-trees.md) | `torture --seed 101 --duration 45s --trials slow_links`, twice | eight trials, no election; the longest waits were 4.4 and 3.4 s |
| [A hundred readings of a million names had not ended after 93 s](../feed.md#at-full-size) | `feed-load -names 1000000 -readers 100 -at-once 20 -duration 15s` | They ended after 386 s, and none of 15 million deliveries was missed. |
| No master [after a power cut](before-the-last-check.md), or [at a first start on ext4](review-of-disks-and-jobs.md) | `TestLoadThroughPowerCuts -power.rounds 1`, three times. The first scripts are not named. | Three cells started on ext4, and came through 15 cuts. |
| [Waits in the recorded check](recorded-check-version-5.md) | 910006 `processes`, 810005 and 610005 `members`, 810007 `sick`, 810010 `mixed` | passed |
| | 810006 `holders` | **Seven HTTP calls broke the limit of 5 s; those printed took up to 6.0 s.** |
| | 810006 again, beside a cell without `-race` | passed |
| | 810005 `flaps`, which is now that seed's theme | **One ZooKeeper client timed out among handovers.** |
| | 610005 `crowd`, likewise | No verdict: its 3,200 sessions did not log in. |

Seeds 810018, 810041 and 910012 were not run.

## What was traced

- **The readings are bound by CPU.** They took 441 s of it in the clients, and 170 s in the servers. To end within 93 s takes 6.6 cores, and that machine's load average was 190.
- **Seeds 72 and 810006 stalled in the same seconds.** The first's waits were from 14:36:18 to 14:36:47, and the second's from about 14:36:26 to 14:36:32, before its first fault. Each replaced a master that "fell silent".
  The two cells shared only the machine, and a linter and tests had just been started on their cores. That points to starvation, but the scheduler's figures were not yet being taken. The failures stand.
  Torture measured under 0.4 s of stalls in those 27 s. So a small figure there may not rule out starved servers, as in the recovery of 53.5 s.
- **The ZooKeeper client** allows a whole run of requests two thirds of its timeout, which was 2.7 s, and does not ping meanwhile. Just before the handovers, with no fault, runs were taking up to 2.2 s.
  The election in its wait took 36 ms.

## Known issues that had no test

Seven rows gained one that is expected to fail. Some show only a part of their row:

- The test of a slow zone shows a client that leaves it, and not the waits of writers.
- The test of logins shows the later client's wait, and not the writes that fall behind.
- The test of a popular name has 1,700 cachers after a failover, and not 32,768.
- A round trip that had grown to 45 ms made a backlog take 2.1 s, against 1.6 s on a link that had always been so slow. At 60, 80 and 120 ms it took 1.6 to 1.7 s.

Five rows still have none. Two need half a million sessions or more. Two need real CPUs that are short: 30,000 connections at once, and a herd at a master with half a core.
The last is a vouch, whose mistake is only in the code of `10c139ec`.
