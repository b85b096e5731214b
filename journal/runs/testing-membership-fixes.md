# Attempts to break the changes to membership, witnesses, caps and reclaims

Independent testing of `51ea74ca`, with real processes on one busy machine. Each replica had a small tmpfs of its own. No acknowledged write was lost, and no wrong answer was seen.

## Finds

1. **A replica whose disk is full counts as sound** while it is within 8 MiB of the master's log. With two of five full, status said that the cell could take two more failures,
   and `member remove` of sound voters was accepted and left no master until there was room. A full learner also took a sound voter's place. With the two killed instead, the removal was refused. [Since fixed](../bugs/full-replica-counts-as-sound.md).
2. **A first start after an upgrade, on a full disk, erases a good proof.** With one more member of three down, the cell needed a vouch. It did not before `fcb00a26`. [Since fixed](../bugs/upgrade-on-a-full-disk-erases-the-proof.md).
3. **On a small disk a follower that was away for 4 s may never catch up.** Its log was two to three times its share, so the snapshot did not fit, even after the load had ended and it was restarted.
   That showed within seven faults on 48 and 128 MiB, with files at the cap, and not in twelve on 256 MiB. `a02c09d` does it too. Why the log overshoots was not traced. [Since fixed](../bugs/spare-segments-leave-no-room-for-a-snapshot.md).
4. **Two sound voters can be removed beside a voter in doubt.** The two others were copies, so all fell into doubt and nothing was served, in three runs of four.
   In the fourth the removal kept handing the mastership to the voter in doubt, 90 changes of master in 10 s. It takes bad memory. [Since fixed](../bugs/removal-beside-a-voter-in-doubt.md).

## What held

- A learner in doubt was given no vote, in four runs.
- A cell of four with unequal disks was founded by `a02c09d`, upgraded under load, raised, and had a dead member replaced. The cap was right after a restart with a voter away, and through a dip with a restart in it.
  A backup of it was restored into a new cell.
- In 51 rounds three directories changed places at random, often with one emptied, and all started at once. None was stranded, and two of three served after each further restart.
- 2,503 overwrites at the cap on 48 MiB disks met no error, and none took over 1.1 s.

## The changes to tests

| change | as strict as before? |
|---|---|
| `41bf5fdf`, the model | Yes for odd founders. From an even start it no longer asks that a return to that number survive what a finished replacement would. That is the change itself. |
| `58a8a9ef`, the reclaim | They only add tests. None has a learner whose disk is full. |
| `fcb00a26` | Stricter: an expected failure must now pass, and the cell must become whole. |
| `52dad570` | Stricter at version 3. But the two former expected failures are now given saved caps, so nothing shows those cases at version 2, where the README still lists them. They have since been restored, as tests of their own. |
| `3d6a7a2e` | Stricter: the newcomer must count toward a commit. |
| `d9a287d3` | The same outside its new range of seeds. Inside it, `halfAreBad` is the excuse from before `35dd7992`, less the case of stranded replicas, but with `needsProofs` asked of any membership in the log and not the same one. Its first case does not ask for an even number of voters, as its comment says. In 400 seeds it excused nine, each with two sound voters of four. |

No test was seen to fail by timing. The new tests of consensus, the node and the simulator run on simulated time. Under the race detector on three shared cores the two new storage tests passed 40 runs each,
and the two tests of moved directories 8 each. The three changed tests of real processes passed 20 runs each, with the detector in the test and not in the servers.

## Not tried

A hung sync in place of a full disk; a kill between opening a witness and marking it; a disk that is emptied during a downgrade; find 1 at cell version 2; the reclaim's full wait of 10 s; larger disks for find 3.
