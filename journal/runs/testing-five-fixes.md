# Independent testing of five fixes, at d1ca6ab

The fixes are 7b0e25d, e8500cd, 1da308d, 5dc0237 and d1ca6ab. Each replica was a process of the unchanged program, on one machine. No run lost data.

## What ran

- The six scripts that first showed the bugs were run once each, and all now pass. The small master refused 0 of 16 writes.
- A mark was damaged on one of the only two replicas that had a write, while the other was down. The rest elected nobody, even after another restart, and the write was read once the other was back.
- A partly moved cell, whose unmoved replicas started first, gave its status at four replicas and at a proxy, and took a vouch.
- An administrator, a proxy and a client that only the old authority knew were revoked between the second and third steps of a change of authority. Each was refused, and the change was completed.
- Cells of three and five with unequal disks were restarted with a minority down.
- The Go and Python clients dialled a cell beside a revoked server, by a list of addresses and by one name.

## What was found

1. The fix for the small master guesses the cap of a voter that has not been heard, and can guess wrongly either way.
   With disks of 64, 64 and 400 MiB and a small one down, a cell whose cap is 16 MiB took 32 MiB, and then refused overwrites and new locks (4 of 4).
   With two small disks of five and two large ones down, it refused a write for which it had room (2 of 2). With the same masters, the commit before did neither.
2. One revoked server behind a host name with several addresses still ends a dial with a permission error, even while the cell is well (16 of 16 dials, in each of three runs, one of them before the fix).

A sole replica with a damaged mark now has its sound data set aside, and refuses a vouch. That is the cost which the fix records.

## The tests

- Each new test failed with its fix taken out. So did the quota script, the recorded entries of version 3, `TestRunbook`, and the simulator (seed 312).
- The new Go tests and the quota script passed 20 runs of 20 under the race detector on four busy cores, and `TestRunbook` passed 21 of 21. The Python test passed 20 of 20.
- The changed step of the quota script still expects the same refusal. The simulator's model gains only the new rule, from version 3. The runbook's tests gain a check and lose none.
- `TestRunbook` revokes only after the last step, and checks only that the command succeeds. It does not check that the key stops working between the steps.

## The comments of a04da33

Their figures were compared with the journal, the README and docs/performance.md. None is invented, but these fall short:

- `--insecure` and `--certs` put the cost of TLS at about 140 MiB. The journal adds about 150 MiB of garbage for each proxy, and the latencies quoted were measured with that.
- The two `Tuned` comments name journal/peers.md, which has other runs' figures. Theirs are in docs/performance.md, and are the p99 of the worst second.
- `--http` names journal/questions.md, which does not mention HTTP. `--advertise none` and `InlineMaintenance` name entries that do not mention them.
- Python's `lock_delay` has no such comment, though Go's has. Nor have `BASTION_MUTANTS`, `-upgrade.from`, `-serving.from`, the mutants' `-seeds`, `--server-cores`, or the switches of model/identity.

## Not covered, and leads

There was no random run of faults under load, and no run with mixed releases. These leads come from reading only:

- `refuseInterest` ignores `Provisional`, so a watch can be refused for want of room by a small master's own figures.
- The guess in the first find applies to the cap on memory too.
- A hung server, or one of another cell, behind a name with several addresses should have the effect of the second find.
- `fetchStatus` now allows 2 s for each frame, and not for the reply, so only its context bounds it.
