# Independent testing of the fixes to waits, moves, handovers and renewals

The commit was 9dc9755, and c5ae8db where that is said. Every replica was a process of its own, on a busy machine. The random choices were not seeded, except for the moves (seeds 1 and 2).

## Waits that pass from master to master (0b5d5ac)
No stale read and no revoked right was seen. Forty files each had a silent cacher, a writer that vanished and often came back about when its wait was withdrawn, a reader that was cut off as soon as it could cache, and a second writer.
Half of the changes were revocations. Masters were changed by handovers, bursts of handovers, SIGKILL, SIGTERM and SIGSTOP. Nine runs had 219 rounds, about 740 epochs, 18,900 acknowledged changes and 4.6 million reads.
They had three or five replicas, cache leases of 2.3 to 7 s, and syncs that took up to 200 ms more. Two began on the previous release, and were upgraded and raised to version 3 on the way.
The checker caught two builds that were broken on purpose, one of them only with a cache lease of 5 s, which is why the longer leases were added.

The case that first showed the bug now waits 2.5 s at most. Through about 100 handovers with no pause a write waited 3.2 s, and through up to 31 a revocation waited 3.3 s.
With syncs of 80 to 150 ms and such handovers, a write waited 3.9 to 7.5 s, against 1.3 s or less with no silent cacher. By reading, the time that each declaration takes to commit is not counted. The wait did always end.

## What was found
1. With 5b6527a, a former member's wiped machine took a live member's place when that restarted or paused for 1.6 s (6 of 6; not with the commit before). 30d381e undid that rule, and both cases then held.
2. The Python client could not load credentials whose renewal was cut short (3 of 3). With c5ae8db it could.
3. Two unsafe changes to `wait.go` pass all tests of the master and the node. See the next section.
4. At c5ae8db, if most voters have old lists and a copy of a member runs at the address in them, a restart of the cell moves the member to the copy within 250 ms, though the original runs too (6 of 6 runs).
   A restart of one other voter did it twice in about 180 tries. It did not happen when the original had a start of 2 s. No write was seen to be lost.

## Whether the changed tests are as strict
- The mutant "each master declares a whole lease again" was moved to the new code, and is caught. The line that it used to break is still there, and its removal is no longer caught. So it is less strict.
- The mutant "an inherited wait is declared to be over" now breaks a function with two callers, and is caught. Broken only in its old place, which a change reaches just after a withdrawal, it passes the master's and the node's tests,
  and that build served stale reads. So it is less strict, until a script covers that case.
- The mutant "a change in the log does not end it" has the same effect as before, and is caught. It is as strict.
- The three new mutants of F5 are caught, as are the other eight. Nothing in the master's or the node's tests notices if a cell at version 2 declares and withdraws inherited waits, which by reading is unsafe.
- The model's control `DeclareInherited` became `LetInWhileDeclared`. Both show a name that is cached while its wait is in the log, so it is as strict. All 38 controls of the cache model are violated, as they should be.
  The three quick searches with waits are safe, in the numbers of states that the model's README gives. The model withdraws a wait in one step, so a withdrawal on its way to the log is left to the scripts.
- `wait_test.go`, `admin_test.go`, `write_test.go`, `effects_test.go` and the script `backup.txt` only gained cases. `move_test.go`, `handover_test.go` and `backup_test.go` are new. None lost a check.

## What held
- Twenty-four random moves of cells of three and five, with wiped disks and exchanged addresses, all ended with the data intact. That was before 30d381e.
- In twenty trials of handovers, a stopped or dead successor gave exit 1 and no change of master, and four commands at once made four changes.
- After a whole renewal, the new key file worked with Go, Python, curl, `openssl pkcs12` and the previous release. After one that was killed, Go worked, and curl, `openssl` and the previous release failed on the pair that did not match.
  A revocation covered the certificate in the key file.
- At incarnation 40, large numbers were strings, values with quotes and digits were unharmed, and a generation could be given back as a condition.
- A backup exited 3 when its source was killed, and 2 when the local disk was full. It left no partial file.

## Not covered, and leads
- 877ca00 was only read. The kernel had no way to delay packets, so a slow log was made with slow syncs alone. The deep searches of the model and the simulator were not run.
- A backup that is interrupted by SIGINT or SIGTERM says "no answer from the cell" and exits 3, though the cell is not at fault.
- By reading, a handover whose answer is lost, and whose successor then dies, can exit 1 ("nothing has changed") though the master did change.
