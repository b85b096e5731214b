# The long waits on an overloaded machine, traced

In [the check at `041e0056`](recorded-check-041e005.md), 14 of 34 seeds had waits of 5.4 to 12.6 s. We went through the servers' logs and the clients' records around the waits that each report lists, which is at most eight for a promise.
**Starvation of the machine accounts for most of them. It also brought out two bugs, of which one is fixed.** The servers do not record for how long they were kept from running, so starvation is inferred from what follows.

## The machine was starved

| seeds | median of a small write, over the whole run | broke P10 |
|---|---|---|
| the first 17 | 130 to 310 ms | 13 |
| the next 17 | 24 to 120 ms | 1 |
| the last 15, eight at a time | 3 to 8 ms | 0 |

Around the long waits, a small write took about a second even between elections. Masters to which nothing had been done "fell silent" every few seconds, and some learnt only two seconds later that they had been replaced.
That is outside [what P10 assumes](../../docs/guarantees.md#what-p10-assumes) of a well replica.

As a control, seed 140006, which harms no replica, ran on `847fe015` and on the present code. The cell and its clients shared one core.

| share of that core | release | median of a small write | longest wait of a call, and of an HTTP `PUT` |
|---|---|---|---|
| all | `847fe015` | 19 ms | under 5 s |
| all | `bcd812be` | 14 ms | under 5 s |
| a third | `847fe015` | 1.2 s | 7.0 and 29 s |
| a third | with the fix below | 1.4 s | 6.8 and 25 s |

So starvation alone breaks the limit, in both releases alike. With a third of a core, over 60 masters fell silent in each run, and two clients failed to finish the check's last phase within its 40 s.

## What each wait coincided with

A seed can be in several rows.

| what the logs show | seeds | verdict |
|---|---|---|
| One to six masters in a row fell silent, with no fault on them. | 140001, 140002, 140003, 140006, 140008, 140009, 141002, 141003, 141004, 141006 | starvation |
| One master stayed, but every call took a second or more, and a `PUT` or a `Dial` needs several. | 140010, 140019, 141001 | starvation |
| A replica was elected just after its restart, and no call got through for 3 to 7 s. | 140008, 140009, 140011, 140019 | starvation, and a replay of its log that was [longer than it should be](../bugs/restarts-put-off-the-flush.md); fixed |
| A second master whose link had narrowed stayed for 5.2 s. | 141002 | [a known issue](../bugs/second-narrow-master-stayed.md#what-is-still-open), which now has a test |

The replay was traced only in new runs of seeds 140009 and 140019. In the original logs of 140009 and 140011, those masters can be seen to replay from the cell's ninth entry.

## What is not explained

- In 140001, 140010 and 140011, the longest waits were of `PUT`s at a replica that had lately restarted. In 140011 one took 10.6 s, under one master, while other calls took one or two.
  Such a `PUT` does not wait for its replica's replay: in a trace, one took 0.2 s during a replay of 5 s. It must first open a session, on a starved process. In seed 140031, with room to run, that added at most 0.1 s.
- Seeds 141001, 141003 and 141006 had hung servers, each of which [costs a client a second](../bugs/hung-servers-outlasted-sessions-after-an-outage.md). The records do not say how much of those waits that was.
  The masters' silences and the slow calls are enough to account for them.
