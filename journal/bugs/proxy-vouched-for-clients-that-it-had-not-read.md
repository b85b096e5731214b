# A proxy vouched for clients that it had not read

## How it showed

Found by an independent stress test. 16,000 clients of one proxy each wrote 64 KiB at once. About 40 of 50 leaders of the same principal, with leases of 3 s, lost their sessions, and so did some of the herd.

## Cause

A connection with over 8 KiB to read waits in its principal's queue, and its KeepAlives wait with it. The proxy went on answering heartbeats, so the master took the silence for the client's.

## Fix

The proxy names to the master each session that has waited for half a second, which gives it a grace period (`relay/listening.go`; the control `VouchesUnread` in `model/session.pml`).
To stop answering heartbeats would have been simpler, but one tenant's herd would then keep every other's dead holders for 45 s more.

A grace period still leaves a leader in jeopardy. So each queue has a lane for each order of lease and grace period, and the lanes take turns (`wire/unread.go`). A principal gets no more time than before.

## Test

`TestClientsThatWaitToBeReadAreReportedAndAShortLeasePassesThem`, `TestACrowdInOneLaneHoldsUpNoOther`, `TestMasterIsToldOfAClientThatWasLeftUnread` and `TestOnlyTheSessionThatWasLeftUnreadHasAGracePeriod`.

## Cost

A holder that dies within a minute of being left unread keeps its lock for the rest of that grace period. A master of an earlier release ignores the names.
