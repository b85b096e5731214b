# A lone slow server was passed over for nobody, and holders lost their locks

## How it showed

Independent testing of the real programs found it in `bcd812be`. Go clients reached the cell by one address, whose greetings had come to take 1.6 to 2.2 s. Nothing was hung.
After one reset of their connections, 7 to 13 of 20 holders of `bastion lock` lost their locks, and every `get` outlasted its default timeout. `847fe015` lost none.

## Cause

A server that has failed in the place of the [patient handshake](hung-servers-outlasted-sessions-after-an-outage.md) lets its next turn go by. But that place was in use as soon as the timeout began to grow, and so a server
failed there when it had had only 1.5 s. Its next handshake, which would have had time enough, was given up after a second, though no other server wanted the place.

## Fix

No handshake gives way until the timeout has grown to 8 s. That change was made for the sake of storms, and [its entry](hung-servers-outlasted-sessions-after-an-outage.md) has the cost.
To pass a server over only if another had asked for the place also cured this, and was then not needed.

With greetings of 2 s, none of 20 holders now lost its lock and every `get` succeeded, while `bcd812be` beside it lost 18, on crowded cores. At 2.2 s in TLS none was lost either.
But that handshake has only 50 ms to spare, and on crowded cores 16 were lost, beside 20 with `bcd812be`.

## Test

`TestLoneSlowServerIsNotPassedOver`.
