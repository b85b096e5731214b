# Independent testing of the second fixes to witnesses, removals, the log's room and full proxies

The commit tested was `7e4329fa`, with every server as its own process. No confirmed write was lost, no change took effect twice, and no answer was wrong.

## What was run

- **The witness's note (`0377778e`).** Twelve cells of the earlier release had one member dead, and another's first 15 starts of the new program killed within 80 ms. Four had a full disk, and three then went back to the
  earlier release. All served at once. So did the case that first showed the bug. Seventeen rounds of exchanged directories left none stranded.
- **Removals (`a30f5b61`).** A master and a follower were each killed, paused, filled, restarted on a full disk, and robbed of their files, under writes. Each was replaced, and no write waited over 0.3 s.
  A halted voter and one in doubt were replaced too, and a master handed over beside each. Full voters and a full learner were rightly not counted. A flood of writes on disks of 64 MiB neither lowered the margin nor hindered three replacements.
- **The log's room (`a595b9bf`).** Three replicas took large overwrites on disks of 48 and 64 MiB, through 127 faults: kills, pauses, full disks, and 29 power cuts of ext4, eight of them of the whole cell.
  There were 14,422 confirmed writes and 14,567 checked reads. None was wrong, and no replica was stuck or damaged. Six more pauses with the files at the cap left none stuck.
- **A full proxy (`b62844eb`).** Up to 600 clients flooded a proxy of 512 MiB, some runs through kills of the master. Each change created a file of its own, so that a second effect would show.
  No change that failed for certain had taken effect, no session was lost, and no bystander's write failed. The longest that one waited was 2.2 s. The proxy's memory peaked at 482 MiB, and at 458 before the change.

## Finds

1. A change that has once been refused for room can no longer be shed. Under overload with deadlines of 5 s, 4,110 ended as unknown where 342 had, and 800 of those took effect where 33 had. `docs/guarantees.md` still promises a prompt `ErrOverloaded`.
2. To stop a voter in doubt, as the journal advises, lets the sound originals be removed, and the cell stops when it returns. Beside a voter in doubt and two copies, status also says that one more failure can be taken, though the loss of an original stops the cell.
3. A change of members that runs out of time sometimes reports its own cancelled dial, and not the cell's reason.
4. With replicas of 512 MiB, one principal's burst of large writes stalls for seconds at a time. It did so before `b62844eb`, and does not with 1 GiB.

## The changed tests

Each is at least as strict as before. None failed in repeated runs on shared cores, and none was seen to depend on timing.

- `witnessSite.open` now writes the note itself, so the older tests see the files that they saw before. The new test checks that `MarkWitness` writes it.
- `TestLearnerThatCouldNotServeGetsNoVote` only gains a case, and its mutant only follows a change of name. The new tests of consensus, the node and the relay run on a simulated clock, and those of the log do their maintenance inline.
- `TestCallersLeaveAReplicaDescriptorsOfItsOwn` has the same conditions and one more kind of caller. Its bound of 400 connections is enough to take every descriptor. It passed 18 times, at 1, 4 and 64 GiB.
- `TestFootprintsCoverWhatIsStored` is the same at version 2, and stricter at version 3. The expected failure that measures the heap misses by 1.8 MB, and varied by under 2 KB.

## Not tried

A master that is sick for a slow network or processor, beside a full follower. A flood on slow disks, which could make a sound follower count as backlogged. A full pool through the Python client or the gateway, or on a narrow link.
A proxy under a real limit of memory. A replica's log in which one segment of large entries is still needed when its disk fills.

## What became of these

The [silent voter in doubt](../bugs/removal-beside-a-voter-in-doubt.md) and [the misleading error](../bugs/timed-out-command-blamed-the-network.md) were mended. The overstated margin, and changes that can no longer be shed, are known issues.
The stalls on replicas of 512 MiB have no test yet.
