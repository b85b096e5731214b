# Python kept a dead connection when it had no descriptor for another

## How it showed

An independent test of [an earlier fix](fleet-hung-up-on-stalled-servers.md) found it. A lock holder had used up its descriptors, and the network began to drop its connection's packets.
Every server was well, but it lost its session and lock in 3 of 3 runs. No release had the bug.

## Cause

That fix keeps a connection until there is another. Go does so only with a descriptor to spare. Python lacked that test, so it neither hung up nor could dial.

## Fix

Python follows Go's rule, with the same reserve, and looks again every 3 s while the renewal is overdue.

## Test

`test_with_no_spare_socket_it_hangs_up_in_order_to_dial` and `test_it_hangs_up_if_sockets_run_short_later`.

## Cost

As in Go, a process that is short of descriptors hangs up on a server that is only stalled.
