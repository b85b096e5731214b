# A principal with no rights deposed the master with HTTP calls

## How it showed

Found by an independent review.

It sent 400 calls of 500 KB, all but the last byte of each, and then the last bytes together. The master was replaced in 3 tries of 3, and grew to 3.3 GiB.

## Cause

Only the opening of HTTP/2 streams had a rate. Requests of HTTP/1, other frames, bytes, and the decoding and encoding of messages had none, so
one caller could keep hundreds of goroutines runnable, and the replica's loop waited behind them. `ParseSequencer` also split its text before it looked at the length.

## Fix

All work at the HTTP port now counts against one rate for each principal (`caller.workLimiter`), which strangers also share among themselves.
A rate does not stop work that was paid for earlier from starting all at once, so messages of over 4 KiB are decoded and encoded in turns (`caller.Compute`).
`docs/limits.md` has the figures.

Connect does not tell a codec whose call it is working for, so the gateway makes a handler for each call. A first version took all the generated
handlers from a pool, but each set took 110 KB to make, for every open stream.

An independent review then found that bursts over 4,000 connections still deposed a master with two threads: one principal's pings in 2 tries of 2, and sixteen principals' pipelined calls in 5 of 5.
To begin HTTP/2 and to answer a ping were charged far less than they cost. Each principal could spend its own saved-up burst before it counted as busy, and the rate of two, which
the busy ones shared, filled both threads. Now those frames cost more, an owner counts as busy at once, and the busy share one rate.
A first version also charged strangers for beginning HTTP/2. Evicted connections from 200 addresses then ran up a debt behind which `/livez` timed out.

## Test

`TestEveryKindOfWorkWaitsForTheLimit`, `TestBusyOwnersShareOneRate`, `TestOwnersThatBeginTogetherShareOneBurst` and `TestBeginningHTTP2WaitsForTheLimit` in `internal/front/caller`, and `TestALargeCallIsDecodedOnlyInItsCallersTurn`
in `internal/front/gateway`. A slow machine cannot fail these.

`TestBurstsDoNotDeposeTheMaster` in `lab/hostile` attacks real processes with the shipped settings. With those, any stall of the machine brings about an election,
so it forbids one, and times the bystander at 5 s, only when it is given `-quiet`. CI runs it without, at a small size.
`make burst-test` runs it with that flag. That takes nearly a minute, so it is not part of `make serving-test`.

## Cost

At a server with 8 threads one principal can send about 250 MB a second over HTTP, and make about 13,000 small calls where HTTP/2 allowed 16,000 and HTTP/1 any number.
Principals that are busy at the same time share that. A principal can begin 4,000 connections of HTTP/2 a second.
Its large messages get a quarter of one thread. Each call spends about 20 µs on making its handler.
