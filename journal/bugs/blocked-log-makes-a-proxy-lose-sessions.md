# A proxy whose log blocked lost its sessions

## How it showed

Found by an independent review.

Whatever read a proxy's standard error stopped reading. At its next log line the proxy stopped passing on KeepAlives, though it still answered pings and the master's heartbeats. Its sessions expired with no grace period.

## Cause

The goroutine that sends KeepAlives logs too, and a write to a full pipe waits. The replicas logged in the same way.

## Fix

Every command that keeps a log writes it through a queue of 1 MiB, in `cmd/bastion/log.go`. A line that does not fit is dropped, and the log says how many were once its reader has caught up.

## Test

`TestServerOutlivesTheReaderOfItsLog` and `TestLogDropsLinesAndSaysSoWhenItsReaderFallsBehind`.

## Cost

A process that is killed or panics can lose the lines that were still queued. One that exits waits up to a second for them.
