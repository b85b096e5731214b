# Servers died when the reader of their log had ended

## How it showed

Found by an independent review.

The programs that collected three replicas' logs ended. One handover then killed two of the replicas.

## Cause

Go ends a process with SIGPIPE when a write to its standard error finds a broken pipe, even if the parent had that signal ignored.

## Fix

A command that keeps a log catches SIGPIPE, so that the write only fails. Other commands still end when their output is closed, as a pipeline expects.

## Test

`TestServerOutlivesTheReaderOfItsLog`.

## Cost

None.
