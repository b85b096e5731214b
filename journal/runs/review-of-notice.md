# An independent review of notice, the first lease, and work without a hand-off

It covered `45d19ed3` and `63d553e5` (the first lease), `552a91fa` (C12), `96d75539` (C11), `fe119be9` and `44e95f3f`.
It found no stale read and no second holder.

## The changed fault tests are as strict

| test | broken rule that it still catches |
|---|---|
| the simulator's L2, which now counts from the Open that it sees sent | counting from the latest connection, in many of the first 61 seeds |
| `TestANewSessionIsNotSafeOnlyToLapse` | keeping a first lease that is too short; counting from the reply |
| `TestSessionThatOpensLateRenewsRatherThanExpires` | counting the grace period from the request; counting the lease from the reply |
| `TestDialOutlastsASessionThatDiesBeforeItsFirstRenewal` | not opening again: 12 runs of 12 failed, and 12 of 12 passed unbroken |
| the two Python mutants | both are caught |

## What was tried

- **The simulator does read on notice.** It finds a stale cache if the proxy does not wait (18 seeds), and one past its lease if notice may outlast that (7), within 300 seeds.
- **Real servers never give notice, or use threads for shards, in a cell as small as `torture`'s.** So a build was made in which every invalidation is wide
  with 40 ms of notice, reads are shared from one cacher, and shards go to threads above a load of 24. Seed 3 ran twice for 3 minutes: 252 faults,
  447,571 checked operations, no violation. The clients of `b30bd03c` had none in 47 faults and 35,199 operations. With the proxy's wait removed, 10 s gave 27 violations.
- **By reading only:** a move, drain or revocation during notice, old proxies, the gateway, and the wake-ups and shutdown of a pass outside the loop.
  A long pass in a peer's goroutine leaves heartbeats unread, but `tickClock` already allows for that.

## What broke

Every `Flush` of a relay walked all open wide invalidations, under the proxy's lock, and a silent cacher keeps those open for a cache lease.
That took 6.4 µs with 1,000 open and 73 µs with 10,000. It now looks only at those with notice, and takes about 30 ns with either.

## Left open

- In the first run of seed 3 one recovery took 53.5 s, on a machine that stalled for 13 s. Its logs were not kept. The run was repeated to keep them, and the slowest took 3.0 s.
- Of the simulator's seeds 31000 to 33000, at `9543b745` with the change above, 31673 fails to recover. The cell serves, and r1 is a proven follower. The check waits instead
  for a copy of r1 that was started among another cell's machines, and to which the address no longer leads. That looks like the simulator's own fault.
- The allowance for drift is 2% of the notice, so 5 ms at most. A Go client whose clock moves in coarser steps, as on Windows, could read for up to one step too long.
  The client does not compile for Windows, and this was not reproduced.
