# Independent testing of the rewrite of a large store

Commit 8a10f5f2, which has the fix faf7c7ae, was tested with the real programs as separate processes, on disks in memory. Nothing was found.

## What was run

- The bug's first cases pass. A replica with 400 MiB of files was killed 12 times under overwrites, 11 of them with its store over half of the disk, and took writes after each. Before the fix about one kill in 13 stopped it, so this alone proves little.
  Writes also went on after its disk had shrunk. The same script stopped the writes of the release 847fe015.
- The case of the rewrite that does not fit passes: no replica stayed full.
- In two runs, of 200 and 150 s, eight clients overwrote files on three small disks, while a ninth kept writing and deleting the store's last key, under over 950 names. In the second run the disks had shrunk.
  There were 39 kills of one replica and 8 of all, 32 installed snapshots, 9 handovers and 8 verified backups. At the end every file was read from each replica as master, after a kill of all.
  Over 72,000 changes were acknowledged, and no read was wrong. In the second run the files were at the cell's cap, and about 8% of changes were refused for a limit.
- Three times a replica with 400 MiB of files was killed, and started on a disk of which its store took 67 to 80%. It made room within seconds with no load, took overwrites, and never reported itself full.
- Three replicas with 400 MiB of files took overwrites for 80 s, beside slow backups and kills of one replica. Writes never stopped, and all caught up.

Reading the code showed no way for a save to come between the read of the two keys and their commit.

## Leads not tried

We did not cut the power, aim kills inside the new save, or count how often it ran. Nor did we try a large store of small records, or a long run of deletions at the end of the keys, which saves must wait for the search to pass.
No run is known to have reached the new rule that a rewrite which frees nothing makes the store full.
