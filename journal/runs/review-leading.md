# An independent review of leading and fencing

The review attacked `election.Lead`, lock contexts, `Dial`, `Redial`, closing and resigning, the eviction of waiters, and the packages `fence` and
`grpcfence`. Each finding below was first reproduced by the test named.

## Reproduced and mended

| what happened | the mend | test |
|---|---|---|
| `Redial` kept the cell's name but not its id. While its own cell was out of reach, it opened a session in another cell of the same name, at an address that had been reused. Two clients then held one lock, each in its own cell. | It keeps the id too. | `TestRedialWaitsForItsOwnCell` |
| One untrusted server, at an address that the client had learned long ago, made `Redial` fail during an outage. `Lead` would then have returned. | Only refusals at the given addresses count. | the same |
| After a restore, `Redial` tried for ever to find the old name, so `Lead` would neither lead nor return. | It fails once most given addresses lead to another cell. | `TestRedialSaysThatItsCellHasBeenReplaced` |
| `Lead` returned at the first write that its principal's rate refused. At one write a second it could never win. | It retries each write for 30 s. | `TestLeadOutlastsARefusalForItsRateOfWrites` |
| `Dial` returned `ErrExpired` if its session died before the first renewal. | It opens another. | `TestDialOutlastsASessionThatDiesBeforeItsFirstRenewal` |
| Behind middleware that both hides the connection and recovers from panics, an overtaken request whose response had begun got a whole response with status 200. | The request's goroutine ends, which no recovery prevents. | `TestResponseThatIsCutShortDoesNotLookWhole` |
| A gRPC call succeeded though it was overtaken, if its context had timed out first. | `fence.Overtaken` does not depend on that context. | `TestOvertakenCallWhoseContextHadEndedIsNotAcknowledged` |
| A panic in a guarded stream's `RecvMsg` ended the server, out of reach of any interceptor. | It is passed to the handler. | `TestPanicInATransferReachesTheHandler` |

`Redial` could instead have followed a restored cell. But a client cannot tell a successor from a copy that runs beside the living cell, so it fails and
says why. It waits for a majority of its addresses because one reused address during an outage would otherwise make every candidate exit, and a
restarted candidate's `Dial` would take the stranger for its cell.

## What held

Five candidates called `Lead` in each of three cells for 150 s, under the race detector, through failovers, outages within and past the grace period,
disconnections and 66 evictions of holders and waiters. In 152 runs of their functions no two had live contexts at once, no sequencer fell, no `Lead`
failed, and a leader always came back. Reading found no fault in closing, resigning or leaving, nor any way for a guard to admit a holder that its marks outrank.

## What is left

- `Dial` cannot know which cell is meant, and takes the first that answers.
- If only a minority of the given addresses lead to a restored cell and the rest are dead, `Redial` still waits until its context ends.
- With `http.TimeoutHandler` outside a recovering middleware, a response that is broken off should get its 503 only at the time limit. That was not tried.
- `Lead` does not publish its address again if somebody deletes the file.
