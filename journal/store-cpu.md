# The store's CPU for each change

A region's burst is 52,000 changes a second. `BenchmarkRegion` runs one replica's log and store through it, with no name more popular than another:

    go test ./internal/server/storage -run '^$' -bench 'Region/(bulk|burst)$' -benchtime 1x -scale 0.08 -steady 8s

These are seconds of CPU in three alternating runs, on four cores of a shared machine. About a quarter is the benchmark's own. Each row adds to the one before.

| | bulk load of 410 MB | 8 s of the burst |
|---|---|---|
| before | 6.1; 5.5; 5.9 | 7.0; 6.8; 7.3 |
| tables are written 256 KiB at a time | 5.0; 5.3; 5.2 | 6.3; 6.1; 6.4 |
| a batch's buffer is used again, up to 8 MiB | 4.3; 4.6; 3.8 | 6.1; 5.7; 6.1 |

Pebble's own buffer is of 4 KiB, so each block of 16 KiB took two writes that were not aligned. And it keeps no batch of over 1 MiB, which a busy cell's all are.
The log's p99 was 5.4 to 7.1 ms in every row.

## The roofline

A change takes 14 µs, or about 11 without the benchmark's part. It puts 600 bytes in the log and saves as many, which the store writes twice.
To checksum those 1,800 bytes and copy them to the kernel at about 1 GB a second is 2 µs. So we are at five times the floor, and **at 0.6 of a core in the burst**, none of it on the path of a commit.

In a profile at scale 0.25, before these changes, compactions took 16%, flushes 13%, writes and write-back 15%, and the log 4%. The memtable's skip list took 19%, but the benchmark's records were then unsorted, unlike the state's.
A read took 55 µs, with 21 tables to look in: a quarter in `pread`, and a quarter in opening their iterators.

Not built: sorted Saves could be merged straight into a table, with no memtable, but reads and snapshots would then need a second index. Pebble's memtables are in small pages from C's allocator, which we cannot advise.
