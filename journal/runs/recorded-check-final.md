# The recorded check after the round's last fix

Independent testing ran the recorded check, unchanged, on a fresh clone of `0a145a443e7c9c76169dd7df38aae0ae8519b847`.
It ran 38 new seeds, each once, and made about 38 million checks. 34 seeds passed, and four failed.
**No run showed lost data, a wrong answer, or a session lost against a promise.** All four failures are waits of over 5 s while servers were hung.

Each run had five replicas, three proxies, DNS and five client processes, and lasted about three minutes. Seeds that divide by 3 ran in TLS.
Six ran at a time on twelve cores of a busy machine. Those cores were 4 to 24% idle in the five minutes that were sampled.

## What was run

| seeds | theme | result |
|---|---|---|
| 180001 to 180010 | each of the ten ordinary themes | passed |
| 180039, 180040, 180042 | cache-storm, mixed and network again | passed |
| 180043 | proxies again | passed |
| 180011, 180021, 180033 | `hung-outage`, alone | **all three failed** |
| 180012, 180022 | `outage`, alone | passed |
| 180031 | `long-outage,kill` | passed |
| 180013 (with `churn`), 180030 | `crash-storm --power`, for 100 s | passed |
| 180019 | `crash-loop,kill,handovers` | passed |
| 180024, 180028 | a wrong MTU at a replica, alone | passed |
| 180014, 180036 | a wrong MTU at a replica or a proxy, alone | passed |
| 180016, 180029 | cuts of one follower, alone; in the second also single links and one-way cuts | passed |
| 180015, 180034 | `fixes`, which has HTTP callers at a cut-off follower | passed |
| 180025 | gateways: followers and proxies cut off, and proxies frozen or killed, among handovers | passed |
| 180017, 180027, 180035 | mixed, network, and members with `drift-new`, beside release `bcd812be` | passed |
| 180026 | processes, beside release `a02c09d` | passed |
| 180018, 180032 | `upgrade` from `a02c09d` | **180018 failed**; 180032 passed |

## The failures

These are explained from their records. None was rerun, and the records do not show which address a client was dialling, so the causes are inferred from the faults and the times.

- **180011 broke R24, R27 and R41** (2, 10 and 9 times). All five replicas and three proxies were frozen for 18 s, and two replicas and two proxies stayed so for 14 s more.
  One session that knew only the proxies waited for 12.4 s, so its writes and two of its watchers (10.0 s) were late. Other calls took about 6.4 s, and a `Dial` 9.4 s.
  After two other outages, of 26 and 29 s, a `Dial` took 5.6 and 6.3 s beside two replicas that were still frozen or cut off. Two of the R27 violations and one of R41 are beyond the eight that the report prints.
- **180021 broke R27** six times. After an outage of 41 s, with one replica still frozen and one dead, a `Dial` took 7.0 s and four calls of `Redial` 5.2 to 7.7 s.
  After one of 23 s, with one replica frozen and one cut off, a `Dial` took 5.6 s.
- **180033 broke R27** twice. After all five replicas were frozen for 36 s, and with two still frozen, two calls of `Redial` took 6.3 and 6.9 s.
  These had begun 18 s before the outage ended, and so had not spent the 24 s after which handshakes give way.

The README lists these three, as "After an outage, servers that are still hung delay a client". The waits are within its 8 s for each hung server, and its 13 s beside two.
But its "4 s after a long one" does not hold for a `Dial` or `Redial`: they took up to 7.7 s after outages of 29 to 41 s.
The check's own README says that `hung-outage` passed its one run at `bcd812be`. Here it failed in three runs of three. That release was not run on these seeds, so this is no comparison.

- **180018 broke R27** once, by 0.2 s. One small write, by a client that knew only the proxies, took 5.2 s. All three proxies froze just as it began, a second after an election, and two replicas were cut off for 1.5 s more.
  Other calls then took about 3 s, and one 4.9 s. The extra 2 s would fit a search that passed two frozen proxies. The upgrade had not begun, so every server was still `a02c09d`, and only the client was new.
  **The README does not list this case as such.** The nearest entry is the one above, but the cell had been without a master for only about 4 s. One run cannot separate the client's search from the old servers or the busy machine.

In 180021 and 180033, four and eight sessions expired, which the judge allowed. All belonged to the client that is pinned to one proxy, and that proxy was out for 52 and 56 s.

## Not run

There was no time for the themes of certificates, damaged files, full disks, `vouch`, narrow masters or `raise-storm`, nor for a cell of three. So R75 and R88 were not the subject of any run.
The check does not use the Python client or `bastion lock`.
