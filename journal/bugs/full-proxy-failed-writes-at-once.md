# A full pool at a proxy failed writes at once

## How it showed

In [independent testing of the real programs](../runs/testing-memory-budgets.md), 600 clients of one principal each wrote 256 KiB through a proxy of 512 MiB. Of those, 161 got `ErrOverloaded` within 0.9 s,
though each had 20 s to wait and the whole burst takes 1.4 s. The error was true, in that the writes had no effect. But `docs/limits.md` says that the library sends such a request again.

## Cause

A proxy marked all its refusals as shed, which the libraries take to mean that a change has no hope of meeting its deadline. A full pool says nothing of that.
The flaw was old, but took 333 MiB of one principal's calls until [the pools followed the machine's memory](pools-exhaust-a-small-server.md). On a proxy of 512 MiB it then took 42.

## Fix

A call that finds no room, in the pool or in its connection's allowance, gets a plain `OVERLOADED`, as it does from the master's pools. The libraries send it again after a pause that doubles
from 10 ms to 1 s. They have not changed, so older clients gain too. A call that has waited too long, or is behind others of its client that have, is shed as before.

`ErrOverloaded` still means no effect (P8), since only a change that cannot have reached a master ends with it.

## Test

`TestACallThatFindsNoRoomIsNotShed` in `core/relay`. `TestChangeFailsAsOverloadedOnlyIfItCannotHaveBeenTaken` in `core/session` has the library's part.

On the real programs, with the same proxy and three cores in all, bursts of up to 600 had no failure, and the longest wait was 1.1 s. Steady writers of 256 KiB had these results in 5 s, from one run each.
A writer paused for a second after a failure.

| clients × writes at once | made, before | after | failed, before | after | refusals by the proxy, before | after | longest wait, before | after |
|---|---|---|---|---|---|---|---|---|
| 200 × 1 | 3,296 | 2,741 | 165 | 0 | 165 | 2,040 | 0.4 s | 3.2 s |
| 600 × 1 | 3,692 | 3,473 | 2,020 | 0 | 2,185 | 10,436 | 0.9 s | 6.0 s |
| 100 × 16 | 3,788 | 4,423 | 6,759 | 0 | 8,909 | 18,317 | 1.7 s | 7.6 s |

## Cost

While a pool stays full, refused calls cross the network again, and one can wait for seconds while newer ones get in.
This fix caused [another bug](change-that-found-no-room-was-never-shed.md), which has been mended.
