# Independent testing of the bounds on memory and disk

Tested at `c791cf7a`, for the changes `9d9cab2a`, `8c4e208e`, `0fcee5a5`, `53b963b4` and `e82335e0`. Real servers ran as separate processes on three cores.
A small machine was shown to them by a private `/proc/meminfo`, so no limit was enforced. The control was the commit before `53b963b4`.

Those changes fixed [the pools](../bugs/pools-exhaust-a-small-server.md), [the records of locks](../bugs/records-of-locks-outgrow-the-cap.md),
[delayed claims](../bugs/delayed-claims-lose-their-principal.md) and [the sharing of session memory](../bugs/many-principals-exhaust-session-memory.md).

## Finds

No data was lost, and no answer was wrong.

1. **A burst of honest writes fails at once on a small proxy.** Of 600 clients of one principal that each wrote 256 KiB through a proxy of 512 MiB, 161 got `ErrOverloaded` within 0.9 s, with 20 s to wait.
   None did before the change, or with 8 GiB. A proxy's full pool answers with a shed, which the library does not retry, though the documents say that it does. The flaw is old, but it now takes 42 MiB where it took 333.
   [Fixed](../bugs/full-proxy-failed-writes-at-once.md).
2. **`TestCallersLeaveAReplicaDescriptorsOfItsOwn` fails on a machine with 7 GiB or less**, and its panic ends `lab/security`. It dials until a dial fails. There the strangers' buffers run out before their places do, which is only after the handshake.
   [Fixed](../bugs/test-of-descriptors-needed-a-large-machine.md).

## What held

- **Locks.** Three runs of about two minutes began on the previous release, were upgraded, and were raised to version 3. After the upgrade came about 30 faults in each: kills, wiped disks, restarts of the whole cell, and handovers.
  Clients locked, released, deleted and made again 900 files with paths of 20 to 1,003 bytes. All 151,900 checks of a lock's generation and holders matched a model, no sequencer went back, and no stale one was accepted.
  Other sessions abandoned 739 locks with lock-delays. No audit disagreed, and each replica gave the same answers as master after a restart.
- **Backups.** In one run a backup and a salvage were restored. The files compared were the same. Locks began without a generation, whatever their paths' length, and the next grant was above the earlier ones and survived a restart.
- **Session memory.** On a replica of 256 MiB it took 662 greedy principals to keep out the next, where it took 134. The first six, and the hundred and first, got what they had got before.
- **Mixed sizes.** Replicas of 512 MiB, 1 GiB and 16 GiB were killed or wiped in turn under steady large writes. No write failed, and each caught up.
- **Garbage.** Collection did not thrash under floods of large reads and writes, down to replicas of 512 MiB and a proxy of 256.

## Costs that were seen

- Under 100 writers of 256 KiB, replicas of 1 GiB made about two thirds of the writes that they had made. Those of 512 MiB made a sixth, and a write waited up to 8 s, because writes were held back for room.
- Replicas of 512 MiB peaked at 483 to 601 MiB of resident memory in such floods, so Go's limit does not keep so small a replica within its machine. Those of 1 GiB stayed under 930 MiB.
- A replica of 4 GiB takes 1,365 HTTP connections. One of 2 GiB, or a proxy of 512 MiB, takes 682. With that many idle at a replica, their principal's large `PUT`s always had their connections closed. The Go client was not affected.
- One election happened in a flood on replicas of 1 GiB, while two other cells shared the cores. It did not happen again.

## The changes to existing tests

| test | as strict as before? |
|---|---|
| `TestFootprintsCoverWhatIsStored` | **No.** It moved from the newest version to version 2, so nothing checks the longest ACL names at version 3. With `all > footprint` as its condition it passes at version 3, so run it at both. |
| `TestFootprintsCoverTheRecordsOfLocks`, `TestAClaimInItsLockDelayIsChargedToItsPrincipalAfterARestart`, `TestManyPrincipalsCannotExhaustSessionMemory`, `TestTheMastersPoolsSuitASmallMachine` | Stricter. Each was expected to fail, and must now pass with the same or a harder condition. |
| `TestFloodsOfAnswersOnManyLinksCloseNone`, `TestPacerHangsUpOnWhoeverHasFilledIt`, `exerciseRareRules` | Stricter. Each keeps its case and adds one. |
| `TestReplicaWithALargeStateKeepsItsLogAtAStart`, `TestTheContentCacheKeepsWhatIsInUse`, `TestAdmissionChargesOnlyForWhatItAdmits`, `TestMemoryIsTheLeastOfTheLimits` | The same. |
| The budgets in `lab/hostile` | Stricter for three, and the same for the rest. `memoryBound` still has the old figures, which `docs/limits.md` no longer gives, so nothing checks that a server's real memory follows its machine. |
| `layers_test.go` | It allows one more shared package, `budget`, which imports nothing. |
| The records of version 3 in `compat` | Recorded again, for the two new fields. Those of earlier versions are unchanged. |

By reading, none of the new or changed tests gains a dependence on timing or on the machine's memory. The check of clients in `TestThePortsBudgetsSuitASmallMachine` cannot fail where the descriptor limit is 21,000 or less.
With 4 GiB shown, the rest of `lab/security`, all of `lab/hostile`, and eighteen packages of the main module passed, once each.

Since then, `TestFootprintsCoverWhatIsStored` runs at both versions. `memoryBound` keeps its figures, and its comment says what they are. Resident memory includes garbage,
which depends on how much processor time the collector gets, so a tighter bound could fail on a busy machine. In one run with 2 GiB each, the replicas peaked at 882 to 1,009 MiB and the proxy at 607.

## Not tried

A real limit that kills; a heap that stays near Go's limit; thousands of gRPC sessions at a small proxy; a listing by `GET` near 128 MiB there; the charge for delayed claims after a restart, on real servers;
and the tests of `cmd/bastion`, the Python client and the rest of `lab` on a small machine.
