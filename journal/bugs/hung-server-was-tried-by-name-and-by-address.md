# A hung server was tried twice, by name and by address

## How it showed

[Independent testing](../runs/testing-clients-847fe01.md) of the real programs found it. Thirty Go clients were given two followers by host name, and those two were frozen. A few of the clients then waited 6.4 s for a write.

## Cause

The cell lists its replicas by IP address, and the client did not know that two of those were the servers that had just been silent.

## Fix

When a handshake times out, the address that it had reached goes to the back of the round. The longest wait in that case is now 4.0 s.

A first attempt took the address from the dialer, which reports one only for a name that has several. Its unit test passed, and the real case still took 6.4 s.

## Test

`TestHungServerIsNotTriedByNameAndThenByAddress`.

## Cost

None.
