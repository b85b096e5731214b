# A frozen holder kept its successor out of a server with its own codec

## How it showed

Found by an independent review of [an earlier fix](overtaken-stream-keeps-using-its-message.md). Under `grpc.Server.ServeHTTP`, a holder that stopped reading
a stream kept its successor out until its connection ended, if the stream's messages were not protocol buffers.

## Cause

Such a stream cannot be ended, so the handler must go on without its transfer, and the transfer needs a copy of the message. The fence could copy only protocol buffers.

## Fix

A message that is sent is encoded first, as a `grpc.PreparedMsg`. One that is received goes into a new value of its type, which then overwrites the handler's.

That would be wrong for a value that the handler has set up for its codec, such as one that points to where the data should go. So it is done only if the value
is zero, or still holds the last message. A `PreparedMsg` also ignores `grpc.SetSendCompressor`. In those two cases the wait remains: see "Known issues" in the README.
A shallow copy would end the wait, but would let a former holder's data into memory that the handler shares, which is worse.
To wait until a message has arrived, and only then give gRPC the value, would be right, but `grpc.ServerStream` has no such wait.

## Test

`TestFrozenPeerOfAnHTTPServerWithItsOwnCodecDoesNotKeepItsSuccessorOut`. `TestMessagesOfItsOwnCodecPassThroughAnHTTPServer` guards what the fix must not break.

## Cost

Under `ServeHTTP`, outer interceptors and stats handlers see a `*grpc.PreparedMsg` in place of each such message that is sent.
A message that is used again for receiving is replaced, as a protocol buffer is, even if the codec would have merged into it.
