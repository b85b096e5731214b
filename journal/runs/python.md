# Torture of the Python client

Four cores of a 32-core machine that was busy with other work, and Python 3.11. Each run was `bastion-lab torture --python clients/python` with the flags shown.

| flags | faults | operations checked | violations | |
|---|---|---|---|---|
| `--seed 1 --duration 60s` | 66 | 83,488 | 0 | 16 pauses of clients; 5 sessions expired |
| `--seed 2 --duration 5m --trials all` | 25 | 365,917 | 0 | all 22 kinds of trial, with no stall excused; the longest wait was 3.0 s, under `slow_links` |
| `--seed 3 --duration 4m` | 265 | 191,597 | 0 | 56 pauses of clients; 90 sessions expired; 3,638 unknown outcomes, of which 1,626 took effect |
| `--seed 4 --duration 3m` | 141 | 77,102 | 0 | beside another run; the only one of these with the final choice of servers |

## Sabotage

| the client was made to | flags | result |
|---|---|---|
| keep its cache after a lapse (C6) | `--seed 3 --duration 60s` | 15 violations, of P4 and P9 |
| serve an entry that was invalidated | `TestTortureCatchesAPythonClientThatIgnoresInvalidations` | P4, in every run |
| say that it held its locks in jeopardy (L3) | `--seed 3 --duration 60s`, `--seed 5 --duration 4m` | not caught |
| say so after its session had expired too | `--seed 3 --duration 3m` | not caught |

The bridge is not what hides the last two. The Go client, made to hold its locks in jeopardy, also passed `--seed 5 --duration 3m30s`. So the load seldom has a holder ask
about its lock after another has been granted it, and for both clients that rule rests on the directed tests. Writes under a stale sequencer are checked apart from this.

## Failures of the harness

The very first run reported 18 violations, from two faults in the harness. A pause interrupted a write of the bridge's replies, and since `PYTHONUNBUFFERED` was set, Python dropped the rest of
it. The bridge now has a buffered file of its own. And the clients of a restored cell were given half a second of work, which was over before Python had started. Torture now waits for each client process to be ready.

**One failure is unexplained.** `TestTortureOfThePythonClient` failed once, on two cores under the race detector, and its output was not kept. 69 further runs on two or four cores, up to four at a time, all passed.
An [independent review](review-python.md#the-failure-of-testtortureofthepythonclient) found two things that can cause it, one of them a stale read that is now mended.
