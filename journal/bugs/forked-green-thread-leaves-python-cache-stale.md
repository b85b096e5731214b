# A forked child acknowledged its parent's invalidations

## How it showed

An independent review ran the Python client under eventlet 0.33, as OpenStack's services run tooz. The program read a file and forked, and the child only slept.
The parent then had `bastion put` replace the file, and read it again. Ten times of ten the write was acknowledged within 30 ms, and the parent read the old value (P4).
A child that first replaces eventlet's hub, as oslo.service's workers do, was not affected.

## Cause

The client assumed that a fork leaves the driver's thread behind. A green thread is copied, and the copy went on with the parent's socket.
It read invalidations and acknowledged them, so the cell believed that the parent's cache was clear.

## Fix

The driver checks that it is in its own process before it reads from the connection, and again before it writes. A copy ends, and neither
shuts the socket down nor touches the selector, which it shares with the parent. The same program then had no stale read in four runs.

A fork in the middle of a handshake also copied the green thread that was dialling, which could have taken a frame meant for the parent. That was never reproduced,
and handshakes [now run on the driver's thread](python-hung-dials-took-every-thread.md), behind the same check. With Python 3.11, eventlet prints a `KeyError` in the child as the copy ends.

## Test

`test_a_driver_that_outlives_a_fork_leaves_the_connection_to_the_parent` forks from the driver's own thread, and so needs no eventlet. It has two mutants.

## Cost

Three more calls of `getpid` in each step.
