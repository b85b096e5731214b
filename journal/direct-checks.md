# Checks that read the disk

## The problem

An independent test damaged one block of a table in the image of a loop device, beneath the page cache. A cell of one checked its store twice, found nothing, and after a remount had lost its data.
Tables, blobs, the manifest and the options were read through the cache. The log and the labels were evicted first, which does nothing to a page that is dirty or mapped.

## Options

| | |
|---|---|
| Evict each file, then read it | It finds the damage by destroying the last right copy, which the rebuild needs. It also empties the cache of a busy master every few minutes. Not built. |
| **`O_DIRECT`** | It leaves the cache alone. It is set with `fcntl` on the open file, so tests can still fail the reads. |

With direct reads the same test found the damage, and kept all 3,000 files.

A backup is evicted instead before it is verified, since its cache holds nothing that is worth keeping.

## What a busy replica pays

The disk now reads the whole store at each check. It does so 256 KiB at a time with a pause of 8 ms, as flushes write, so a sync of the log finds at most one read ahead of it.
The rest between checks is 100 times the work, without the pauses. The last check before a stop does not pause.

By calculation 2 GB take over a minute. The check used to hold a view of the store throughout, which would keep a minute of old files. Now only the check of the sum does.

One client wrote small files for the 6 s after a backup, in a cell of one with 500 MB, on three busy cores. One run each:

| | writes | p50, ms | p99, ms | stop, with its last check, s |
|---|---|---|---|---|
| `1c4515cb` | 4,924 | 1.0 | 5.5 | 0.8 |
| now | 4,109 | 1.1 | 6.1 | 1.3 |

With 1 MB the two differed by 5% in writes, so that much is noise. A disk with a low cap on its throughput was not tried.

## Not covered

Names and inodes still come from the kernel's caches, since no call reads past those. ZFS before 2.3 and ext4 with `data=journal` ignore the flag, and on macOS we set none. None of those three was run.
