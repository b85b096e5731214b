# The release's last check

The parts ran side by side on one crowded machine of 32 cores. [The recorded check](last-recorded-check.md) and [the figures](release-figures.md) have their own pages.
None found a lost write or a wrong answer. They found two bugs that we fixed, so not every part ran on the last commit.

| part | at | result |
|---|---|---|
| the upgrade from `b30bd03c` under load, twice; data of every format; power cuts | `b365ab95` | passed |
| 20,000 new seeds, in ten families | `b365ab95` | one violation |
| 20,000 more | `f2efb034` | two violations |
| half an hour of torture, seed 27010803 | `b365ab95` | **failed**, by the lab's own fault |
| three tortures of ten minutes, seeds 27010811 to 27010813 | `adf1d008` | 1,517 faults, 2.5 million operations, no violation |
| 173 reproductions of earlier bugs | `b365ab95` | 167 passed at once. 34 more are out of date, and were not run. |

## The simulator

- **54700928 broke P6.** A KeepAlive from a proxy that is not yet in the roster waits for the log. A handover's note left such a proxy out, so if it was then lost, its sessions had no grace period. Fixed in `f2efb034`.
- **84801870 halted a cell of three.** Two replicas had wrong states two seconds apart, and the second replayed the audit that had outvoted the first. The third then held three digests of it.
  It could ignore an audit that later ones have settled. We did not loosen a rule for halting so late, and list it as a known issue.
- **1004801221 left a client without a session.** Its principal's share of a pool of 8 KiB was in use, and it was told so. That is a known issue too, and the seed still fails.

## Torture

After the faults, the lab's own session expired, so it judged nothing. We replayed the collecting of its 2.3 million operations: one `append` stopped the process for up to 5.5 s, against a lease of 2.
The session expired in exactly the five replays of nine with a stall of over 2 s, and one in another process never did. No session is open at that step now (`adf1d008`).

That run's receipts are lost. With its unanswered changes inferred, partly by hand, the rest of its history has no violation. That is not a pass, and no run of half an hour has used the mended lab.

## The reproductions

- One found that `handover --pin` failed through a follower that was not given by its published address. It is fixed in `138f2131`, and passed three times.
- Two show costs that `b30bd03c` has too: a dead holder outlasts elections, and an outage sets clients dialling.
- Two could not set themselves up on the crowded machine, and passed when run again at `f2efb034`.
- One names a mutant that it no longer finds, and so shows nothing.

In an earlier trial, the one in which a stranger deposes the master failed. A chain of forks had the same four cores, and the masters resigned as slow. It passed in this check, with those cores to itself.
