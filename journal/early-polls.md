# A write without its second round trip

## The problem

A write's answer waited for its entry to commit, and then for a poll, whose answers carry the followers' sums (V4) and show that the master still leads (L1).
With replicas 2.6 ms apart that poll was 40% of the write. It also waited for one of two entries in flight, and behind reads in the outbox.

## The options

Hops are counted from the proposal until the master may answer. A bare commit takes two.

| | hops | verdict |
|---|---|---|
| Poll after the commit, as before | 4 | It stays, for near followers, for cell version 7, and when an early poll fails. |
| A follower plans an entry while it syncs, and acknowledges with the sum | 2 | Not built. A [plan](plan-and-install.md) only guesses locks and sessions, so it does not give a sum for every command. And it needs the entry before, which under load is not yet committed. |
| A follower applies an entry before it commits | 2 | Not built. Nothing can undo an install, so a failover could cost it a reload of its state. |
| Followers send their sums to the proxies | 2 | Not built. It takes two more frames for each entry and proxy, and proxies would count quorums. |
| Every follower tells every other what it holds | 3 | Not built: 16 more messages for each entry. |
| **The master names a quorum, whose followers tell each other** | 3; among three voters 2 | Chosen. It takes two more messages. |

The master polls when its own sync ends, and names the runs that would commit the entry. So followers need none of the rules of admissions and memberships: the master has applied those.
`model/identity -early` lets the master go on, admit other runs, change the voters or stop. Thirteen searches were safe, the largest of 3.3 million states, and five careless versions each lost a commit.

The commit of a change's own entry already shows that the master led after the change came. So results have a queue of their own in the outbox, and need only the sum.
A retry that takes the place of the first caller came later than the entry, and waits for a poll as before.

## What each part gained

`tallowmere --scale 0.15` for 7 s, on an idle machine of 32 cores of the slower kind. "Far" is `slow_links` with a delay of 1 ms, which the lab made 1.14 to 1.23, on all that replicas send.
Three runs of each, in turn, in ms. The last two rows also had the followers that wait for their tick, below.

| | far: write p50 | p99 | servers' CPU, s | near: write p50 | p99 |
|---|---|---|---|---|---|
| before | 11.5, 11.2, 11.1 | 16.9, 16.2, 16.6 | 20, 19, 18 | 3.2, 3.1, 2.7 | 5.8, 5.7, 5.0 |
| results apart, more entries in flight, and entries sent before the coordinator's long work | 9.7, 9.7, 9.6 | 14.7, 14.2, 13.8 | 23, 23, 22 | 3.0, 3.0, 2.8 | 5.8, 5.8, 5.4 |
| and early polls | **8.5, 8.4, 8.0** | 13.0, 16.4, 12.6 | 26, 25, 23 | 2.9, 3.0, 2.8 | 5.5, 5.8, 5.3 |

The lab's delay was 0.08 ms shorter in the last row than in the first, which accounts for about 0.4 ms of the gain.
The roofline is the near write and four delays, or about 7.5 ms on that machine. **The mark of 8 ms was met in one run of three, and far followers now cost a third more CPU,** for more and smaller entries.
Near, early polls gained nothing and cost 1 to 2 s of CPU, so they begin at a round trip of 0.5 ms. **A write on one machine is no quicker,** and its marks are not met: what is left there is wake-ups.

ZooKeeper was not installed on that machine. So it was compared on three cores of a shared one, with 80 writes a second and a delay of 13 ms, which makes trips outweigh the rest. Two runs of each, in turn:

| write p50; p99, ms | | |
|---|---|---|
| before | 82; 109 | 86; 110 |
| now | 141; 579, while the machine was loaded and the lab's delays ran late | 62; 81 |
| tuned ZooKeeper | 75; 96 | 76; 103 |

## What lost, and wrong guesses

- **Followers that are not polled apply entries only at their tick** ("node: a follower that is not polled applies its entries at its tick"). A benchmark of one follower had it save a sixth.
  A whole cell showed nothing: 25, 25 and 24 s of CPU against 25, 24 and 23 at scale 0.15, and 282 and 269 against 280 at full size. It was taken out.
- **Fewer polls for reads** were not built. By the profiles all polls take about a tenth of a core at the master, and any spacing is a wait for some lone caller.
  A lone write in a small cell did take two polls, one of them for its proxy's credit. Credit and renewals now wait up to 2 ms for the poll of an entry that is on its way.
- An unanswered early poll first counted as a slow one. With slow disks the master then polled everyone before the commit, and forgot whom it had named. Only polls that something waits for count now.
- The simulator's check of logged refusals took an entry as true once any replica had applied it, and seed 112 failed when a follower did so 5 ms before its master. Its other checks already waited for a master.

# The gap of a failover

Timestamps in every server, through six faults of `tallowmere` at full size on that machine. Times are ms from the start of the campaign.

| | paused or cut off, four times | killed, twice, with the change below |
|---|---|---|
| the silence before that | 50 to 52 | 3 to 4 |
| elected | 1.8 to 2.3 | 2.3 to 2.4 |
| its first entry is committed | 2.7 to 3.3 | 3.2 to 3.4 |
| it is master | 3.0 to 3.8 | 18, having waited out the old lease |
| it is confirmed, and announced | 3.9 to 5.4 | 19 |
| the last proxy has sent all again | 8 to 11 | 23 to 24 |
| the first large entry | 13 to 16 | 25 to 28 |
| the first result | 19 to 20 | 28 to 33 |
| the 400th | 36 to 42 | 57 to 60 |
| **that second's p99** | 75, 71, 68, 70; before, in one run, 77 and 69 | **33, 33; before, 102** |

**After a pause, consensus takes 5 ms of the 40 that follow the silence.** The rest is proxies going through their clients, and the new master's first passes, of 2 to 5 ms each. Nothing was done about those, and the mark of 60 ms is not met.

## A killed master's sockets

Linux [frees a dead process's memory before it closes its files](memory.md#a-killed-masters-sockets), so the timeout came first. But memory is freed by the last process that uses it.
Each server now starts a child that shares its memory, runs twenty instructions, and waits for a pipe to close. The server's sockets then close within 3 ms of its last heartbeat, for its proxies too, with no change to any protocol.

| not chosen | why |
|---|---|
| A child that holds a connection to each peer | It needs a role in the protocol, and a new child at each reconnection. |
| Two threads with tables of descriptors of their own | Go's runtime uses descriptors on any thread. |

It takes assembly, and is built only for amd64, the one kind of machine that we could run. `ps` shows the memory twice. The kernel's killer for lack of memory kills both processes, so that case is as before.
A mapping keeps its file's lock, so the witness is now mapped through a second descriptor. An init that reaps nothing keeps a zombie after each crash.

The wait for the old lease is now half of that gap. [No answer rests on that lease](confirmation.md#left-to-do), so to delete it is the next step.
