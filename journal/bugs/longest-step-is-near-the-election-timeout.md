# The master's longest step was thought to be near the election timeout

## How it showed

Found by a benchmark.

A benchmark's longest step was 38 ms, and a tick with 78,848 open invalidations took 29 ms. Followers suspect a master that is silent for 50 ms.
The journal also said that loading a session is quadratic for some orders of names. No election was ever seen to follow from either.

## Cause

This is no bug. The 50 ms are for a master that has stopped altogether. While its loop is in a step, another goroutine repeats its last heartbeat,
for up to the election timeout of 200 ms (`replica/repeater.go`). A session keeps only its first 1,024 interests in order (`maxOrderedInterests`), so to load one moves at most 16 KiB.

## Fix

None.

## Test

None. `BenchmarkLongestStep` in `core/master` still measures the steps.

## Cost

None.
