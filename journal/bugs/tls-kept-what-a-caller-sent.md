# TLS kept what a caller had sent, and no budget counted it

## How it showed

[An independent review](../runs/review-bounds.md) led to [budgets that follow a server's memory](pools-exhaust-a-small-server.md). Those left out what package tls holds for a connection, which we put at 100 KiB.
Trying to bound it, we found that it could be far more. One tenant's 1,500 connections took a real proxy that had been told it had 512 MiB to 1,043 MiB.

## Cause

Package tls keeps three things that a caller can make large:

- Its buffers, at the largest size that they have had. After two large records an idle connection held 46 KB, and not 12.
- Every certificate that the caller showed, parsed, whether or not it is in the chain. One of 10 KiB with 3,300 URIs took 520 KB. A stranger could do this for the length of a handshake, with anybody's public certificate.
- The caller's hello, parsed, until the handshake ends. One of 7,000 protocols made a stranger's handshake hold 199 KB, where 100 KiB was allowed for.

## Fix

- After each visit to a client's connection, the poller frees the buffers that are empty and cuts down the others. What is left, and the size of the handshake, is charged with the connection's half-received frames.
  So when that budget is full, the largest holder gives way. Package tls offers no way to do this, so `trust/buffers.go` reaches three of its fields by reflection.
  With a release of Go that lacks them, those buffers are neither freed nor charged, and the first test below fails.
- A certificate that is not in a verified chain is dropped as soon as the chain has been checked. The caller is not refused for it.
  At first copies of one in the chain were kept. [Independent testing](../runs/testing-http-and-tls-fixes.md) made each connection hold 100 KiB with those, and the first test below has that case now.
- A stranger whose hello is over 5 KiB takes two places. An honest hello is about 2 KiB.

A hostile connection now keeps at most 36 KiB that is not charged. Connections of HTTP were already charged 192 KiB, and those between servers are few, so neither has its buffers trimmed. Outside Linux there is no poller, and no connection has.

## Test

`TestHostileConnectionsKeepLittleThatIsNotCharged` in `net/wire` weighs the heap, and also checks that an honest idle connection is charged nothing. `TestALargeHelloTakesTwoPlaces` is beside it.

The tests of the budgets then counted 36 KiB for a connection, where they had counted 128. On Linux the first test above holds the code to that same constant.
Elsewhere nothing does, so `TestConnectionsFitALargeProxyOutsideLinux` keeps the earlier test as it was, and a replica has one like it.

On the real programs, with a proxy that was told it had 512 MiB and three cores in all, each client wrote 20 KB at the same moment and then stayed idle. There was one run of each. No write failed, and no connection was evicted.

| clients | live heap in MB, before | after | peak resident MiB, before | after |
|---|---|---|---|---|
| 1,500 with the costly certificate | 855 | 37 | 1,043 | 190 |
| 4,000 honest | 125 | 51 | 324 | 271 |
| 9,000 honest | 287 | 118 | 512 | 502 |

With 16,000 those cores were too few: the run before the fix did not end within 70 s, and in the one after it sessions expired, though none was evicted.

## Cost

A client's frame of over about 1.5 KiB makes TLS allocate its buffer again. A record of over about 13 KiB is charged while it is half received, so a server whose budget is full closes such connections sooner.
