# An overtaken gRPC stream went on using its handler's message

## How it showed

Found by an independent review.

Behind `grpcfence.Stream`, a server that reuses its messages stored a former holder's records with its successor's. A server that sends
a table under a mutex died of concurrent use of a map, even if the holder only cancelled its call.

## Cause

`RecvMsg` and `SendMsg` ran in a goroutine that the handler left behind when its context ended. gRPC was then still decoding into the
message, or encoding it, after the handler had left the guard.

## Fix

The transfers are now plain calls, and the handler runs in a goroutine. If it is overtaken during a transfer the interceptor returns,
gRPC ends the stream, and that ends the transfer. The guard is held until the handler returns. `fence.AfterOvertaken` tells the interceptor of a
successor even if the request's context has already ended.

An independent review then found that under `grpc.Server.ServeHTTP` a frozen holder now kept its successor out: there the status waits behind a message that the
peer does not read, so the stream never ends. For that transport alone, each transfer again runs in a goroutine, but on a copy of the message. Messages that are not
protocol buffers were [mended later](frozen-holder-with-its-own-codec.md).

## Test

`TestTransferDoesNotReturnWhileItsMessageIsInUse` and `TestHolderThatStopsReceivingDoesNotKeepItsSuccessorOut` in `grpcfence`, and
`TestFrozenPeerOfAnHTTPServerDoesNotKeepItsSuccessorOut` with the others in its file.

## Cost

An outer interceptor may see an overtaken call end before its handler has. A handler's panic is logged with its stack and raised again in the
interceptor, or only logged if that has returned. A time limit that an outer interceptor sets no longer interrupts a transfer, just as without a guard.
Under `ServeHTTP` each message is copied once.
