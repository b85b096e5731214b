# A million revisions a second

## The problem

A revision [stood for 2^-16 s](numbers.md), and a master drew them no faster. So no master could average over 65,536 changes a second. `region`'s burst needs
54,000, a million logins in 30 s need 67,000, and `peak` was already quicker than the cap in bursts.

The defence needs an upper bound on what was issued, as a function of the time alone. A million a second for decades is 50 bits or more, and an incarnation had 48.
Numbers must stay under 2^63, since they are ZooKeeper's zxids. And they must go on rising, across the upgrade and across restores, as clients and fences of `1c4515cb` compare them.

## The options

Only the last was built. The rest were dropped by argument.

| option | verdict |
|---|---|
| Drop the pace | A burst hides a rollback again. |
| 2^18 a second in the same 48 bits | It lasts 16 years, and is only four times the cap. |
| Keep each incarnation's start, and let the ranges overlap | The start plus the ticks of a later day is always higher, unless a clock was wrong by eight years. But then fencing across a restore rests on wall clocks, which no promise may. |
| Shift every incarnation by 52 bits at the rise, and keep the old tick above 2,047 | The runbook invites a number that is "certainly higher, up to 32,767". A restore as 3,000, in the old layout, is then *below* one as 200 in the new. And an upgraded cell's JSON would turn to strings at once. |
| **One rising function from incarnation to start, and a start that is saved** | Chosen. |

## The rule

`state/numbering.go` has it. Incarnations up to 1,024 start at multiples of 2^52. The other 31,743 share the upper half of the numbers evenly, about 2^47 each.
Both lines are at or above the old one, and meet it only at 2^63. So every incarnation is above every lower one, whichever release made that, and a test goes through all 32,768.

An upgraded cell does not move. It counts from its old start, and has room up to where the next incarnation would now begin. If that is 2^52 or more it takes the short tick.
Epochs did not change. The incarnation can no longer be read from a revision, so version 8 saves it.

**The rise first skipped at once, which hid a rollback.** The idea was that a master on images from before the rise, which skips only by the old tick, would stay far behind what had been issued.
It does, and a proxy that runs apart refuses it for that. But a client is refused only if what it saw lies in a gap, and its revision now lay beyond them all.
An independent test put back three replicas' images from before an upgrade, the likeliest rollback of all. A client that had written after the rise then read the old value, whichever release the replicas ran. Without the upgrade it was refused.

| cure | verdict |
|---|---|
| The client checks that revisions never fall | It does nothing for clients of `1c4515cb`, or ZooKeeper's. |
| A master by the long tick announces, as a planned gap, what the short tick would have issued | Kept. Proxies of both releases turn such a client away. Alone it is not enough, since a machine's image brings back the old program too. |
| **An upgraded cell keeps the long tick until that holds an entry back** | Kept. Few cells ever reach it, and in the rest a rollback is as plain as before, and sequencers still rise across it. |

No flag is saved. A new master takes the short tick if the incarnation is unused, or if the revision is a week ahead of the long tick.
What remains: a cell that has outrun the long tick, and is then rolled back to `1c4515cb` itself. The changelog says so.

**Only the far half of the skip is announced beforehand.** In mid-term, entries in flight draw revisions at its near end, and a proxy that passed one on would
say that the cell had gone back in time. Mutants hold each of these rules.

A wrong step: the first draft counted exactly 65,536 ticks a second at version 7. The released tick is 15,258 ns, which is a little short, and by 2027 is 82 minutes ahead.
For that long after an old master, a new one would have left no gap. `TestVersion7IsNumberedAsItsReleaseDid` now pins it.

## What it costs

- With `--json`, numbers are strings from the second restore, and not the 32nd.
- A cell that is restored as 1,024 or above keeps the old cap, and follows the clock until 2059.
- `1c4515cb`'s `restore` knows nothing of this. After this release has restored a line, or after 2032 in a cell with the short tick, its next incarnation would count from too low. The changelog gives the number to use.
- Nothing for each change. A revision takes 7 bytes on the wire until 2041, as before, and 8 in a restored cell.
