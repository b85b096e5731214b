# Independent testing of the second fixes

This covers the fixes from `c1de83a` to `8c48930`, other than those to `bastion lock`. Each trial ran the unchanged programs as separate processes.

## What held
- The case behind each of these fixes was run again, and passed: clients led by an empty replica (Go 0 of 5, Python 0 of 5, an operator's command 0 of 12), a release in doubt, the identity encoding, two failed reads,
  a wiped former machine (restart and pause), a renewal cut short, fenced HEAD and HTTP/1.0, the gateway's `EXPIRED` (60 of 60 marked as in doubt), tooz's rejoin, a moved name (0.4 s), a distant `If-None-Match`,
  jitter (1.6 s, twice), narrow proxies at 40 to 120 kbit/s (at most 3.3 s), and a restart beside a copy.
- 24 tooz members made about 1,900 joins, leaves and updates, of which 312 timed out, beside frozen observers and 75 evictions. None of 328 later checks found a member that had left, or old capabilities.
- Cells were moved onto one dead member's address of three, and onto two of five. Those members were replaced, or came back at a new address. A silent name server did not slow a cell that had an address under `.invalid`.
- `member add` worked from this release to the previous one's cell, and from the previous release at version 2. At version 3 it was refused, and added nothing.
- Directories were moved or exchanged, and one or two of three were then rolled back. No old value was served. With all three rolled back it was, both before and after `395ae64`, which is more bad disks than the promises allow.

## What was found
1. A new proxy followed a learned address to another cell of the same name, and its clients read and wrote there: 6 of 6, and in the previous release. A sound replica with no master was enough. Fixed by `546ca9a` (0 of 4).
2. The 15 s of failing reads were 31 tries, which took 77 s when each read took 2 s to fail. Fixed by `0d92fe5` (17 s).
3. An overtaken request got a whole 200 if its handler panicked, as `httputil.ReverseProxy` does, behind recovery middleware: 12 of 12. Fixed by `8c48930` (0 of 16).
4. A proxy that was started in an outage teaches a client no address, so a client that knows only that proxy fails with it: 4 of 4. This cost of `26885c0` was not recorded at `8c48930`.
5. A bad sector in the file `WITNESS` is retried in three places, so the replica started after 45 s, in 2 of 2 runs at `395ae64`. No fix had landed at `8c48930`.
6. Status through a proxy that was started in an outage can show the other cell, with an empty id: 2 of 2 at `8c48930`. The known issue names only an empty replica.

## The tests that were changed
- `TestClientGoesOnFromAReplicaThatIsInNoCell` demanded unsafe behaviour, so it was right to replace it. The new one is as strict: it still needs a write after meeting that replica, eight times in a random order, and it fails if the fix is undone.
- The made-up servers in `connect_test.go`, `race_test.go` and `search_test.go` only gained a cell id, and are as strict. A trace showed no made-up server whose addresses are now ignored, in that package or in Python's tests of its connector, hosts and driver.
- `TestOnlyAFileThatKeepsFailingToBeReadIsDamage` is stricter, with ten passing failures where there was one, and fails with two tries. It passed with the pause removed; `0d92fe5` has since added a test of the time.
- `TestEmptyReplicaIsCalledAtItsNewAddress` keeps both checks. One is now expected to fail, since its fix was undone, and the README lists it.
- `TestStaleListsDoNotMoveAMemberThatStillRuns` is as strict for a copy, and now forbids the unsafe move to an empty replica. It fails if a member's word that it stays is ignored.
- Tooz's test of one deadline for each call now measures the wait for a change, and not the change's own timeout, which no longer exists. Its limits are the same (by reading).
- The helpers of the `grpcfence` and relay tests gained an option or were split, and act as before for the old tests. Three node tests only set the new field `KnowsLearners`. `TestOperatorIsNotLedToAnotherCell` gained a case. All are as strict (by reading).
- The new tests of jitter, rare packets and a move onto a dead member's address fail without their fixes.

## Not covered, and leads
There was no long run under load with a checker of histories, and no TLS but for the renewal. The fixes for slow system calls, refused snapshots, the assumed cap, hijacking, late replies and `grpcfence`'s copies were only read.
- Over HTTP/1.0 a body that declares over 8 MiB is not held, so middleware that removes its length could make a broken response look whole.
- Python 3.12 may refuse new threads while it exits, which would break tooz's `leave_group` in an `atexit` handler. Only 3.11 was at hand.
- `examples/python/cell.py` still loads only `tls.crt` after a renewal that was cut short.
- The previous release's `member add` may be refused halfway if the version is raised while it waits, and so leave a learner behind.
