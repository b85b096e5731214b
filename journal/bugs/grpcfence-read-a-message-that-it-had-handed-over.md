# `grpcfence` read a message that it had already handed to the handler

## How it showed

Found by reading the code, and then reproduced with the race detector. Under `grpc.Server.ServeHTTP`, with a codec of the server's own, `RecvMsg` read a map in the previous message while another goroutine changed it.
Go may end the whole process for that.

## Cause

To see whether the handler was using its last message again, the fence compared the two deeply. It also took a value that merely looked like the last message for that message, and kept it from the codec.

## Fix

The comparison is shallow, and follows no reference.

## Test

`TestReceivingDoesNotLookIntoAnEarlierMessage` and `TestFrozenPeerDoesNotKeepItsSuccessorOutWhileAMessageIsUsedAgain`.

## Cost

A deep copy of the last message now counts as a value that was set up for the codec, to which a known issue applies.
