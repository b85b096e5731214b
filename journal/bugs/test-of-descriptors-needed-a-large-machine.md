# The test of a replica's descriptors needed a large machine

A fault of the test, not of the servers.

## How it showed

In [independent testing](../runs/testing-memory-budgets.md), `TestCallersLeaveAReplicaDescriptorsOfItsOwn` failed every time with 7 GiB of memory or less. It ran out of descriptors itself, and its panic ended `lab/security`.

## Cause

It dialled the HTTP port as a stranger until a dial failed. Since [the budgets follow the machine's memory](pools-exhaust-a-small-server.md), the strangers' buffers on a small machine run out before their places do.
A connection is then closed just after its handshake, and the dial succeeds.

## Fix

Each kind of caller stops after as many connections as the replica has descriptors, which is enough to take them all. Strangers that send nothing, and so need no buffers, then take any places that are left.
The conditions are the same.

## Test

It passes with `GOMEMLIMIT` at 1 GiB and at 64. At both it fails if strangers may take every descriptor, or if an address has one share for both ports.
