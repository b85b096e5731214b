# Mirrors between cells

## The problem

An adoption review could share configuration between regions only by `export | import --overwrite`, which is one copy and misses deletions. The mark was a lag of under 100 ms at p99, at 5,000 changes a second.

## The design

A runner is a client of both cells, so nothing was added to the master. The package's comment has the rule: every transaction on the copy also writes its record.

| question | chosen | rejected, and not built |
|---|---|---|
| Where is the record? | beside the copy | Inside it, where it would show in every listing and could collide with a source's name. |
| How does it keep up? | One transaction at a time, with all that has come meanwhile. A later write of a file replaces an earlier one in the batch. | Several in flight: a session's changes have no order, so the copy could be no state of the source. |
| What after `MISSED`? | Compare checksums, read what differs, and let the feed bring what has changed again. | `ReadTree` with contents: it holds the subtree in memory, and reads all of it again on each miss. |
| An administrator writes to the copy. | The runner follows the destination's feed too, and compares when it sees a revision that is not its own. | Trusting the ACL, which binds nobody in a cell without TLS. |
| How does `promote` beat a busy runner to the record? | It first sets the record's ACL, on whose generation the runner depends. | Compare-and-swap alone, which a runner that commits without a pause could always win. |

The public `Feed` was not enough: it shows a file that becomes unreadable as deleted, and a mirror would have deleted its copy.

## Figures

Two cells of three replicas in the clear, on one machine of 32 cores that other work kept at a load of about 100. Writes of 1 KiB went to 20,000 names with a Zipf law, for 10 s a run.
Lag is from the source's acknowledgement until a feed of the destination showed the record at that revision. The trees were equal after each run.

| run | lag p50 | lag p99 | p99 of the source's own writes |
|---|---|---|---|
| 5,000 a second | 12 ms | 56 ms | 50 ms |
| again | 20 ms | 240 ms | 359 ms |
| again | 8 ms | 23 ms | 17 ms |
| 40 a second, of 256 KiB | 11 ms | 32 ms | 26 ms |

The lag follows what one write takes on the machine at that moment. A first copy of 11,000 nodes took 4 s. It outran the destination's own feed, so the runner compared the trees a second time, and found nothing.
