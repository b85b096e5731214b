# The poller could wait behind a new connection's flood

## How it showed

CI found it. `TestPollerDoesNotKeepOthersWaitingForAFlood` failed once on a busy machine: another client had no answer within 5 s. It did not recur in 15 s of repeats by twelve processes.

## Cause

By reading: a new connection is first visited on a goroutine of its own, while the loop may already have found it ready. If that visit sets it aside as a flood, the loop's own visit
waited for the goroutine that had taken the flood over. On a real server that is one read of up to 512 KiB, once for each connection. In the test it is for ever.

## Fix

A brief visit skips a connection that another goroutine is reading. What that leaves unread makes the socket ready again.

## Test

`TestLoopDoesNotWaitForAConnectionThatAnotherIsReading`. The test that first showed it is unchanged.

## Cost

The loop may spin for as long as another goroutine holds a readable connection, which is one visit. That has not been measured.
