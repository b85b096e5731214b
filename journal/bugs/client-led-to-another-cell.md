# A replica with an empty disk led a new client to another cell of the same name

## How it showed

Found by independent testing of the real programs. A client was given only the address of such a replica, and one address in that replica's `--members` had passed to another cell.
The client's write was made in the other cell, in 5 runs of 5, and at `a02c09d` too. An operator's `member remove` went the same way if the replica stopped while the command waited,
in spite of [the fix for that](operator-led-to-another-cell.md).

## Cause

A client opens no session at a server that has no cell id, but it learned that server's addresses. It then dialled them with no id, which any cell of that name accepts.

## Fix

Both clients learn addresses only from a server that has joined a cell, and so always have an id to dial them with.

## Test

`TestEmptyReplicaLeadsNoClientToAnotherCell`, and `test_a_server_that_has_joined_no_cell_teaches_no_address` in Python.
The made-up servers in the tests of dialling and searching now give a cell id, as real ones do, so that those tests still learn their addresses.
`TestClientGoesOnFromAReplicaThatIsInNoCell` demanded the unsafe behaviour. It now forbids that, and requires the client to go on to another address that it was given.

## Cost

A client that is given only a replica with an empty disk waits until that replica has joined its cell.
