# After a failed sync

## The problem

Linux marks a page clean when it fails to write it, and keeps it. Recovery read such pages, synced, and took them for durable.
So a replica was proven again with a hole in its log. On real ext4 over thin volumes, with one pool at a time full for a moment,
five faults and a reboot lost all 20 writes that were acknowledged afterwards.

Erasing the witness's proof, which the code already did, only made the master admit the same cached log anew.
And a process can die before it hears of the failure, so nothing may depend on a note of it.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Write the last segment again, in place | The review that found the fault tried it, and it failed. Our reading is that ext4 leaves the extent unwritten while the cached page thinks it is mapped, so later writes through that page are lost too. |
| Read with `O_DIRECT` | That reads the truth, but by the same reading leaves those pages to swallow the next write. |
| Copy the last segment at every start | Sound, but a start on a full disk would need 16 MiB where it needs 1. |
| `POSIX_FADV_DONTNEED` alone | It is advice. A page that any process has mapped stays, as `TestEvictSaysWhetherPagesStay` shows. |
| **Sync, advise, check with `mincore`, and copy the file if a page stays** | Chosen. |

It applies to files that grow in place. The tests' disk now fails in this way, and shows a second case: on a full disk `RemoveLeftovers` deleted
tables on the word of a manifest record that was only cached. A third is `fence`, which writes its marks over a spare file.
A failed sync of a directory was left to the file system, since a journaling one stops. [A later fix](bugs/failed-sync-of-names-without-a-journal.md) mends small folders on the others.

## The cost

Nothing while running. These are the times to open a log of 256 MiB: the medians of seven opens, in each of three alternating runs on a busy machine.

| | ms |
|---|---|
| `b30bd03c` | 164, 148, 195 |
| evicting every segment | 288, 310, 310 |
| evicting the spares and the last two | 149, 169, 144 |

A log may be 2 GiB, so only the last two are evicted. That is sound once every start has done it. Below cell version 4 an older release may have
left a hole anywhere, so there all are evicted, and such a hole is found and repaired during the upgrade.

## Beside it: a salvage's false `MISSING`

An ended segment with nothing after it could be a power cut or a lost file. From cell version 4 the recycler syncs a first frame into
the next segment beforehand, so it can only be a loss. That is one more sync for each 16 MiB, off the path of commits. Writing 256 MiB
in 4,096 syncs took 2.4 to 2.9 s with it, and 2.3 to 3.2 s at `b30bd03c`. A disk that loses exactly the writes after that frame no longer shows, as no loss of a tail does.

## Beside it: a copied witness

A witness was known from its copy by its inode number, but every tmpfs has the same numbers. The inode's generation or birth time would tell a new file,
though not on every kernel or in every container, and neither tells a file that a backup was written over. The ctime tells both, and stores through a mapping leave it alone.
So the file holds its own ctime. A write fault would change that, so each store reads its word first.

- A `chown` or `chmod` of a stopped replica's witness now costs its proof. A running replica makes the file again within a second.
- The seal lies beyond what `b30bd03c` reads, so a proof outlasts an upgrade and a rollback, but not the upgrade after that rollback.
- That release's files have no seal. They are believed if their ctime is their mtime, which catches only copies that keep times.

## Beside it: Pebble's reference depth

A rewrite set `MaxBlobReferenceDepth` to 0, which Pebble calls invalid. At 1 it leaves alone a table whose values are all in one file. Relocation now frees those.
