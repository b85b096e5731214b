# One session's waiting reads delayed another's watch

## How it showed

When fan-outs are over their budget, [the watchers of a busy name are put off](../../docs/concepts.md#caching) by at most 5 ms for each session that watches it.
An independent review had one session leave 100 reads waiting on a leader's file. The file's only other watcher, which was owed the news in 10 ms, had not been told after 20.

## Cause

The master counted waiting reads, and not sessions. So 200 reads of one session put off every watcher by the whole second that is allowed.

## Fix

It counts sessions. A principal that opens 200 sessions can still cause that second, as the page allows.

## Test

`TestOneSessionsManyReadsDoNotDelayAnothersWatch`.

## Cost

While fan-outs are over their budget, each change to a busy name looks through its watchers until it has found 200 sessions.
