# Many principals can exhaust session memory

**Narrowed, and still open.**

## How it showed

It was known from the rule of the pools, and a test showed it: of 200 principals that each took locks until they were refused, the later ones could open no session.

## Cause

The last eighth of a pool was for principals that hold under a 1024th, so it lasted for 128 of them. Nothing is ever taken back.

## What was done

The last 64th is now only for those that hold no more than a 65,536th. In a pool of 2 GiB that is 32 KiB, or about 60 sessions, and it lasts for a thousand more principals.
A small pool lasts for fewer, since a session weighs 528 bytes. The first hundred get what they did.

A share that falls smoothly with what is free, a 128th of it, would last about as long. It was not built, because it gives the hundredth principal less than half as much as before.

## Why no rule closes it

A session, a lock and a watch may not be taken back (P6, P9), and the cell does not know which principals are yet to come.

- Each principal's first session takes some of a finite pool, so enough principals exhaust it under any rule.
- If each of the first n must get half as much as the first, the first can have only 2/(n+1) of the pool. It cannot be told from an honest fleet that has one principal
  and the cell to itself, for which a million sessions need half of the pool.

Only the operator knows how many tenants there will be, and a quota is how to say so. Cached names that are not watched could be taken back without breaking a promise.
That was not built: a hostile principal would fill its share with locks instead.

## Test

`TestManyPrincipalsCannotExhaustSessionMemory` in `core/master`, and `TestAThousandGreedyPrincipalsLeaveRoomForASession` in `core/share`.
`TestThousandsOfPrincipalsCannotExhaustSessionMemory` and `TestALaterPrincipalGetsAsMuchSessionMemoryAsAnEarlier` are expected to fail.

## Cost

In a pool with less than a 64th left, a principal that holds between a 65,536th and a 1024th of it is refused, where it used to be served until the pool was empty.
