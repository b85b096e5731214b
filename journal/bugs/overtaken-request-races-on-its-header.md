# An overtaken HTTP request raced on its header

## How it showed

Found by an independent review.

Under `http.MaxBytesHandler`, the race detector reported two writers of an overtaken request's header. Go ends a process that does that to a map.

## Cause

`fence.Handler` reset the header while a Read that the handler had left was still running, and that Read may set `Connection`. A handler that had
kept the result of `Header` could also change it beside a transfer that it had left.

## Fix

The handler has a header of its own. Its changes are copied out when the response begins and when it returns, and never once it is overtaken.
The real header is reset only after the transfers have ended.

## Test

`TestHeaderIsLeftAloneWhileAnAbandonedReadRuns` and `TestKeptHeaderIsNotTheOneThatAnAbandonedWriteReads` in `fence`.

## Cost

The header is copied a few times for each request. A handler no longer sees what outer middleware adds to it after the handler has begun.
