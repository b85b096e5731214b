# Independent testing of the replicas

This is a record of independent testing of commit `11bb407`. It covered consensus, storage, bad disks, sessions, locks and caches.
The code of the cores and of the storage was read first. Every replica then ran as its own process, unchanged, with its data in a tmpfs.

No acknowledged write was lost, no read was stale, no lock had two holders, and no live session was lost. Three lesser bugs were found.

## What was found

1. **One flipped bit in one replica's `WITNESS` file keeps a rebooted cell of three without a master** until an operator vouches (3 runs of 3).
   The replica is taken to be stranded. With no damage, or with that whole disk emptied, the cell starts by itself. This breaks R21 and R29.
2. **After all replicas restart, a master with a small disk can refuse writes as "the cell is full"**, though a majority have room.
   It takes voters that have not yet reported to be like itself. In two runs of eight restarts, three writes and then one were refused; with equal disks none was.
3. **A file that cannot be read (EIO) is never set aside.** The replica exits at every start, and a rebooted cell waits for it (2 runs of 2).
   If the same block reads back as zeros, the replica repairs itself. This looks deliberate, but no document excepts it from R21 and R29.

## What ran, and held

- The recorded check ran once for each of the seeds 9101, 9104, 9105, 9106, 9108, 9109, 9110, 9114, 9118 and 9119. All passed, with 9.2 million checks.
- A new load, with its own checks, made the state large: 1,500 files on both sides of the inline limit, a contents cache of 1 MiB, 3,000 watches, bursts of up to 1,200 changes in one session,
  2,200 shared waiters, and sessions that ended with up to 1,300 claims and 500 ephemeral files. It ran for 150 to 200 s for each of the seeds 1 to 8, on disks of 40 to 400 MiB.
  - The faults were kills, SIGTERM and pauses of one or all replicas, handovers, reboots, and disks that were wiped, filled, damaged, or rolled back in whole or in part.
  - One run injected EIO into system calls and took away descriptors. One had only a bare majority. One mixed in the previous release.
  - Two, with three and five replicas, rebooted the cell with a minority of bad disks, and again during the repair. Two kept the files at the cell's cap.
  - No audit disagreed, nothing panicked, and the cell became whole after every fault.
- Each file of a stopped replica was deleted, emptied, cut short and given flipped bits. The replica always started, and either set its data aside or used it.
  Errors that were injected into opens and reads at a start never made it set sound data aside.
- 2,400 sessions held locks and shared cached files through 105 handovers, 9 failovers, four freezes of their proxy for 22 s, and replicas with different lease flags. They made 13.7 million reads.
- Random commits of files, directories, ephemeral files and ACLs by three principals, under faults, were followed by 870,000 comparisons of cached answers with the master's, and by checks of the watches.
- With both the files and the sessions' pool at their bounds, a follower took four snapshots in turn. The two stores and the log took about 88% of its disk.

## What was not covered

Real power cuts, file systems other than tmpfs, clocks of different rates, cells of full size, salvage, and raising the cell's version were not tried.
Network faults, TLS, backups and changes of membership were tried only by the recorded check.

## Leads that are left

These come from reading, and none was reproduced.

- The cause of the second bug should also affect the memory cap, the sessions' pools and the verdict that most disks are full. It should last for as long as a voter that the master has never heard stays down.
- A follower whose disk fills for a moment during a snapshot refuses the next for a minute, even if the disk has all its room back.
- The files, their reserve and the sessions' pool can together pass the third of a disk that is kept for a snapshot. With a store full of old values as well, a snapshot may not fit.
- A lock-delay of a shared holder does not keep out other shared claims, though R38 says that nobody gets the lock. This seems harmless.
