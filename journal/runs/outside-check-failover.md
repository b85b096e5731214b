# An outside check of service through faults

An independent check listed the new promises from the documents, and added `TestLoadAsShipped` and `TestLoadThroughUpgradeFromVersionOne` to
[`lab/promises`](../../lab/promises/README.md#as-shipped). They run real processes with the default timeouts. It found no wrong answer and no lost session, and **three ways in which
P10's 5 s were exceeded**. Its author read the code of proxies and clients only after that, to mend them. Runs were on a 32-core machine that other work kept at a load average of 100 to 300.

This repeats the whole check, from the root of a clone that has the history, in about seven minutes:

```sh
old=$(mktemp -d) && git archive f1bc38a | tar -x -C $old && go build -C $old -o bastion-old ./cmd/bastion &&
  go test -C lab -count=1 -timeout 30m -v ./promises -serving.long -serving.from $old/bastion-old
```

## What is promised, and how it is checked

| promise | check |
|---|---|
| P10: a fault of a minority, the master included, costs at most 5 s | 28 probes time every write and read. Time is taken off only for one whose sole server is the victim, and while a majority is being restarted. |
| P10: it costs no session, even one of 3 s | Half of the probes have 3 s. No session of the load may end. |
| P10: a client that can reach only a proxy or follower that is cut from the master is served | Pinned probes must be served while the cut lasts. |
| P10: restarted processes need no operator | Two replicas are dead while the other three restart. |
| P6: a session behind a proxy that is cut off gets a grace period, which handovers do not cut short | Pinned probes of 3 s are cut off for 7 s, while a rival tries their locks. |
| Handovers do not keep a dead holder's lock, nor take it early | A holder of 3 s dies among two handovers a second. Its lock moved after 2.9 s. |
| A session gets the lease that it chooses at version 2, and the cell's at version 1 | Both are compared. |
| P11: a flood costs another principal no session or service, and deposes no master | Another principal keeps 160 calls on files of 256 KiB under way, through every server. |
| A large session's sequencers are stale, and its files gone, from the first step of its end | One of 8,000 locks and 500 ephemeral files closes within 20 ms before each fault. |
| A crowd of waiters is granted in steps, and a new master goes on with it | 8,000 shared claims are let in, likewise. |
| P12: the way back is open until `raise-version`, which needs every member. Old proxies work on. | The cell is founded by `f1bc38a`. A large session and a large lock are made at version 1, and end at version 2 as the master dies. |
| P1 to P5, P8, P9 | The existing load and two witnesses run throughout. |

Not checked: slow or stuck disks; a large session that *expires*; the length of a grace period; P11's bounds on disks, memory and strangers, which `lab/hostile` and `lab/security` attack.

## What broke

| fault | wait | mend |
|---|---|---|
| A proxy hears the replicas but cannot send to them, among handovers | 12 to 14 s | Another check found this at the same time, and its mend, c5056d1, was kept. |
| The master's link drops large packets | 8 to 18 s, for clients of its own proxy | [That proxy sends them away](../bugs.md#clients-stayed-with-a-replica-whose-link-passed-only-small-packets). |
| The master's link is narrow, beside the flood | 23 to 27 s, likewise | The same. |

The mend took three tries. The first counted the time for which the master had not answered. That left the narrow link at 27 s, since a master answers pings while a large frame
is arriving. The second added the age of the oldest batch. That left 9.7 s among handovers, since each new master's link answered a ping before it blocked. Now only a batch that is taken ends the count.

**Left:** a proxy that stands alone does not judge its link so, because a busy master would make every proxy move its thousands of clients. By reading, they then wait for 10 s or so, and
a `Sticky` client with one address comes back to the proxy that it has just given up. The guarantees now name the assumption.

## The run after the mend

The longest wait of any probe, in seconds, in one run. Each fault lasted at least 7 s.

| fault | nothing else | handovers | a flood | a large session ends | a crowd is granted |
|---|---|---|---|---|---|
| no fault | 0.1 | 0.1 | 0.2 | 0.1 | 0.1 |
| the master is killed | 0.8 | 0.2 | 1.1 | 0.7 | 0.6 |
| the master is paused | 0.3 | 0.4 | 0.3 | 0.3 | 0.3 |
| the master is isolated | 2.1 | 2.6 | 2.7 | 3.0 | 2.2 |
| the master hears nobody | 2.1 | 2.1 | 2.1 | 2.1 | 2.1 |
| the master's link is slow | 1.5 | 2.7 | 2.0 | 1.4 | 1.6 |
| the master's large packets are held up | 2.1 | 0.3 | 2.1 | 2.4 | 3.0 |
| the master is starved | 0.2 | 0.2 | 0.5 | 0.3 | 0.8 |
| the master is cut from the proxies and a follower | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| a proxy is cut off | 0.8 | 0.3 | 2.1 | 0.3 | 0.3 |
| a proxy hangs | 0.3 | 0.3 | 0.5 | 0.3 | 0.3 |
| the master is slow, a follower is dead, and a proxy is cut off | 1.5 | 2.3 | 3.5 | 1.9 | 1.6 |
| a bare majority restarts | 0.5 | 2.1 | 3.8 | 1.3 | 2.1 |

The 28 episodes of the upgrade had no wait over 2.6 s. In all, the judges saw 158,520 commits, 60,517 grants, 453,253 operations on one directory and 1,228,054 events of witnesses.
The command above then passed as a whole, in 360 s, with no wait over 3.5 s. Six more runs of large packets among handovers took 1.9 to 2.0 s. The short form passed in 66 s on two cores, with its clients under the race detector.

The reader that is cut off made 12 rounds among handovers, and 24 to 31 in three other cells that ran about as long. So a write that waits for a silent cacher seems to wait for as long as
handovers keep coming, as the README warns. The probes do not time such writes.

## The checks can fail

Each program was given as `BASTION_BIN`, with `-serving.faults` to choose the episode. The names are those in `lab/mutants`.

| program | what failed |
|---|---|
| `f1bc38a` | With the master cut from the proxies, a rival took a probe's lock. |
| a session behind a lost proxy has only its lease | With a proxy cut off, a rival took a probe's lock after 4 s. |
| a handover starts every lease again | The locks of eight dead holders did not move in 9 s each, and a write timed out. |
| no proof is inherited | With a bare majority restarted, the probes were not served, and expired. |
| a proxy does not go through a follower | Pinned probes were not served, and expired. |
| a master that cannot commit stays in office | With large packets held up, likewise. |
| an ending session's sequencers are still good | The oldest passed a check after the newest was stale. |

## Changes to fault tests that others made

| change | verdict |
|---|---|
| The simulator checks P7 for a replica that is `behind` | Stricter, by reading. Recovery still asks for a replica that is ready. |
| `checkHeir` in the consensus harness | Stricter, by reading: it only adds a check. It excuses only the very log that the last process left. |
| Torture restarts the cell beside one bad disk in 4, not in 8 | As strict. Half of those erase the witnesses, which makes the old 1 in 8, and the rest are new. |
| The second outage of `TestLoadThroughDeathOfWholeCell` is a reboot | As strict. `TestLoadThroughRebootOfEveryMachine` has the short outage without witnesses. |
| The sickness "lost entries" | It only adds a fault, and makes each other one about 5% rarer. Seed 99 catches its weakness. |
| "A master that hears nobody stays in office" also turns off the watch on commits | **Weaker; tightened.** It included another weakness, so "lost entries" could catch it though nothing noticed a deaf master. Only "cut from the replicas" now counts, and seed 1056 does that. |
| Proxies in `lab/promises` had replicas' certificates | **Weaker; mended.** They have proxies' certificates again. The load is an ordinary principal's, and only the landlord and the auditor are administrators. |
| Administrators in `lab/security` connect at a replica | As strict, since other tests require a proxy to refuse them. But `TestStrangersMayOnlyProbe` let a proxy either serve or refuse each path: **tightened** to one answer for each. |
| The calm in `failover_test.go` is 6 half-lives, not 3 | As strict. It is the same 30 s, and no assertion changed. The timeout is then 53 ms and not 50, but all 17 tests that use it also passed after 24 half-lives. |

Seed 4530, on which [the oracle for P6 failed](review-master-lease.md#the-simulator), passes now. But the seeds' histories have changed since, and we saw no mend of that oracle, and made none.

## Changes to fault tests that this check made

- The certificates, the weakness and `TestStrangersMayOnlyProbe`, as above. In TLS the root's ACL now admits every principal.
- **The judge of P4 gives Porcupine the history in pieces.** It gave no verdict in 90 s on 128,000 operations. A piece ends where no call is under way, and `TestPiecesGetTheVerdictOfTheWhole` compares the two ways.
- The judge of P1 makes the same reads, many at once. One at a time, they took 50 s.
- Two tests of the router now list their proxy as one that stands alone, since only such a proxy asks for a verdict.
