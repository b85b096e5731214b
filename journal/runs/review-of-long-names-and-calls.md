# An independent review of cell version 6, the quicker codecs, import and CI

It used three real replicas and kazoo on three crowded cores, so its times are rough.

## What broke

**A failover in the middle of a large end stopped the cell.** A session with 30,000 ephemeral nodes was closing when its master was killed. Each later master resigned, since its entries
did not commit, for the 40 s that we watched. The Close had been sent again, and the new master had begun an expiry too. One kept finding that the other had taken its step, and a change that is redone
keeps the names that it has invalidated. In a test of ten steps an entry grew from 2 MB to 18. Now a large end that must be redone lets go of its names, and waits its turn as a step.
The same trial then had one election. Allowing a session only one end would not do, since another client's deletes move a step too. Two ends still log some steps in vain.

**Long names slowed the changes beside them.** A leaf of the index held up to 16 names of any length, and a change copies and searches its leaf. So a `multi` of 5,120 short names took 360 to 440 ms among names of 8 KiB,
against 40 to 60 among names of 240 bytes. It did not depose the master. With leaves of at most 10 KiB, and a quicker search for a long path's last slash, it takes 50 to 100 ms.
That costs a leaf's 56 bytes for each of the longest names. A page of a count of descendants now also ends sooner among long paths.

## What held

- 650 nodes with paths of up to 8 KiB read back whole after a failover, a snapshot to an empty disk, and a kill of every replica. A restored copy listed them all, and none of the ephemeral nodes.
  `watch --recursive` printed 30,000 deletions for the 30,000. `ls -R` lists long names, and `export` refuses the tree.
- 150 sessions with 1 MB of paths each expired together. The master stayed, but a write waited 0.7 s: an expiry is paced by its count of nodes, and not by their bytes.
- Python's codec agreed with the old one on 640,000 inputs, of which 450,000 were malformed. By reading, `_may_sleep` loses no wake-up: each side writes before it reads what the other wrote.
- The gateway's count of objects, and its check of guards, agreed with the old ones on 300,000 odd texts each. The emptied text is only checked, so contents cannot move.
- An import that a quota of files had stopped was whole after a second run, ACLs too. A quota of writes stops it at once, and each run gets a little further. A queue that was renamed twice kept its order.
- `tools/spread.sh` fails on a failure, a panic, an early exit and a fuzz seed, and the Makefile's lists name each package once.
- The comparison with ZooKeeper is as strict with its pause: Bastion still gets the requests at once, and every answer is still compared.
