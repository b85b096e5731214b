# Torture's check of P10 while a fault lasts

Torture required only that a cell recover once its faults had ended, so a master that served nobody for as long as it was sick passed.
It now has [trials](../../lab/internal/torture/README.md#trials), the faults of a sick master and a slow cell, and sessions with leases of their own.
All runs were on a 32-core machine that was shared with other work, with a load average of 70 to 130 when it was looked at.

## Why trials have clients of their own

The usual clients give up on calls at random, are paused and cut off on purpose, and wait for one another's caches and locks. A long wait of theirs shows nothing.
Probes share no file, and run in the process that measures the machine's stalls. Nothing else was built. To throw out every trial that met a stall would
have let a busy machine hide any outage, so stalls are only subtracted.

## It fails on the old behaviour

`bin/bastion-lab torture --seed 2 --duration 5m --trials all`, with `--bastion` naming the program of 7eb1e5a for the first column. Each run had 27 trials, and the same new client library.
The figures are the longest wait in seconds. One of 8 or 9 s means that a client was not served until the fault ended.

| trial | 7eb1e5a | 27f78d9 | with the fix for new clients |
|---|---|---|---|
| master cut from proxies and clients | **9.0** | 1.0 | 1.0 |
| master's packets late | **8.1** | 0.8 | 0.9 |
| every link late | **8.2** | 3.1 | 2.7 |
| every disk slow | **8.2** | 2.7 | 2.1 |
| one proxy cut off; through handovers | **8.1; 9.1** | 0.6; 2.8 | 0.6; 0.2 |
| all proxies cut off | **9.0** | **6.1** | 2.2 |
| partition; one way | **9.1; 10.0** | **7.8; 8.1** | 2.1; 2.1 |
| the other 13 kinds | 2.3 | 1.0 | 1.2 |
| violations of P10; of P6 | 102; 8 | 3; 0 | 0; 0 |

The old program expired holders behind a dead or cut off proxy after 12 s, with no grace period.
`TestTrialsCatchAnOutageAndAnImpatientMaster` keeps the check honest with two sabotaged programs: one has no tunnels, and the other no grace period behind a lost proxy.

## It tells a stalled machine from an outage

The shared machine by itself stalled for at most 0.2 s in a run, and nothing was excused. So every process of a run, the lab's included, was stopped with SIGSTOP for 6 s in every 13:
`--seed 6 --trials late_master,cut_master_from_clients,cut_off_proxy,slow_disks`.

| program | trials | stalled | excused | violations |
|---|---|---|---|---|
| present | 6 | 36 s | 32 | 0 |
| 7eb1e5a | 5 | 18 s | 8 | 57, with waits of over 8 s under all four kinds |

The meter cannot see a machine that starves the servers and not the lab. That would be reported as a violation.

## Runs

| seed | faults for | | result |
|---|---|---|---|
| 2 | 3 min | torture as it was, on 27f78d9 | **Not explained:** see below. |
| 2 | 3 min | storms and trials | A new member was given a removed one's address. |
| 2 | 5 min | trials | New clients waited up to 8 s. |
| 3 | 4 min | storms and trials | 271 faults, no violation |
| 2 | 5 min | trials, after the fix | no violation |
| 2 | 6 min | storms and trials, after the fix | 274 faults, no violation |
| 5 | 5 min | trials | A proxy that was left with a minority kept its clients for 7 s. |
| 5 | 4 min | `--trials partition`, after that fix | 21 trials, no violation; longest wait 2.8 s |
| 7 | 7 min | storms and trials, before that fix | 460 faults, no violation |
| 9 | 250 s | trials, with every fix | all 22 kinds, no violation; longest wait 3.0 s, with every link late |

The three defects are in [bugs](../bugs.md), with two that the simulator had found.

In the first run the cell had no master for 80 s while a member was being added, and in the same minute the restored cell beside it took no change.
Torture deleted the logs, because the run ended with an error and not a verdict; it now keeps them. Two cells at once suggest the machine, but nothing shows that. It has not happened again.

## What is left

- If every one of three or more proxies is left with the same minority, they take it for an outage, and their clients stay for longer than 5 s though they could reach the majority. This is from reading the code: torture has two proxies.
- A trial has one fault, so none has a sick master while another replica is down. The simulator's liveness seeds do.
- Trials add a pause to each round of faults, so a run of the same length has fewer: 45 to 70 a minute, where it had about 90.
