# A stranger deposed the master with TLS key updates

## How it showed

Found by an independent review.

With no certificate, a caller made 300 connections to the master's HTTP port, and sent 14 KB of key updates on each at once. The master
was replaced in 5 tries of 5. A client that sent them and read nothing grew a proxy by 239 MiB with 8 connections, and was charged 0.2 MiB.

## Cause

Handshakes were paced, but nothing after them. Package `tls` derives two keys and writes an answer for each update of 27 bytes, inside one
`Read`. So 300 goroutines computed at once, and the replica's loop waited behind them for longer than the election timeout. The answers went straight
to the socket's buffer, past the queue that is charged.

## Fix

`trust/records.go` counts the records that yield no data, and closes a connection that sends more than one in 10 s, or 256 in all.
To pace them instead was rejected: the answer can block inside `Read`, and would then keep its turn from everybody else.

Other work of the same kind is now bounded too. A handshake is paced from its first byte, not from when its hello has been parsed. Bastion's own
hello may come in only 32 pieces, and a large one waits for a turn, as does the first read of a new connection.
[The HTTP port](http-calls-depose-the-master.md) has a page of its own.

## Test

`TestAFloodOfKeyUpdatesEndsTheConnection`, `TestOneKeyUpdateIsAllowed` and `TestEveryRecordEndsARead` in `internal/net/trust`;
`TestAHelloMayNotComeInHundredsOfPieces` and `TestOnlyALargeHelloWaitsForATurn` in `internal/net/wire`; `TestBurstsDoNotDeposeTheMaster` in `lab/hostile`.

## Cost

When several TLS records arrive together, a server copies all but the first once more. A caller that updates its key more often than the limit
must connect again. No common library comes near it.
