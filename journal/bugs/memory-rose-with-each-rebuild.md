# The peak of memory rose with each rebuild of the store

## How it showed

Found in our own runs. Over eight rebuilds of 950,900 files in one process, built with cgo, the peak rose from 868 MiB to 1,020.

## Cause

We found no leak. Between two runs of the replica Go's live heap was 2 to 4 MB every time, and the count of descriptors stayed the same.
With cgo, Pebble takes its cache and memtables from `malloc`, and each of glibc's arenas keeps what is freed. With `MALLOC_ARENA_MAX=1` the rise stopped after a few rebuilds. Releases are built without cgo.

## Fix

The process calls `malloc_trim` before it starts its replica again.

## Test

None that CI runs. The same eight rebuilds now peak at 830 to 906 MiB. With 200,000 files, resident memory was about 330 MiB from the seventh rebuild to the thirtieth. Each is one run.

## Cost

None that we measured.
