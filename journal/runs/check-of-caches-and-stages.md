# An independent check of caches, the master's stages and fan-outs

All ran on the real programs, on four cores of a machine whose load was between 70 and 360.

## Found and fixed

A stale "absent" outlived a failover. A master takes the interest of a silent cacher that has lost the right to it.
If it died before the creation, [the horizon](../horizon.md) let that client keep its cache, and no later master knew to tell it.
It was found by reading. The script is `cache_horizon_interest`.

## How

The recorded check gained first reads, listings and watches that race with the changes of names which nobody caches.
It also gained two faults: clients that are silent until just after the master has gone, and two failovers within a second.

| build | how it differs |
|---|---|
| large | It has the patches of `TestTortureAsIfLarge`. **Nearly every invalidation is then wide, and so stops the shards.** |
| threads | Shards never leave their threads, invalidations list their cachers, and 25 of the master's functions now and then sleep for a millisecond. |
| race | One of those two, with the race detector. |

Two bugs were planted. One let every write skip its invalidation, and the racing reads caught it. The other had each client keep its cache through any failover.
**That one passed at first,** since silences seldom outlasted both a lease and the master. With that fault sharpened it broke five promises.

## What held

No run gave a wrong answer, and the race detector reported nothing.

| part | what was tried |
|---|---|
| The recorded check | 18 runs at seven commits, of which 15 passed and three are below. Four had 2,000 cachers at one proxy. Two that passed were rolling upgrades from `1c4515cb` among the faults, with an old proxy and old Go and Python clients, and then the rise. |
| Torture | Four runs of a minute: two under the race detector, and one with the Python client. |
| Plans | 480 callers fought over a few names, with locks, fences, lists, quotas and closes, through nine handovers. One cell had a replica of `1c4515cb`, and one a replica that never plans. Each applied about 150,000 commands, and the sums agreed. |
| A restored cell | Writes of names that nobody cached still waited their 8 s. |
| Replaced tests | Those of the horizon and of the stages were compared by name, and the changed fault scripts and torture's patches by their text. None of those was looser. |

## Runs that broke bounds on time

| run | what is known |
|---|---|
| race, at the lowest priority | The cell took over two minutes to start, and then had no master for long. The clients' own processes stalled 625 times. |
| race | A handover to a replica that had just restarted took 5 s, and later calls took up to 8. Replay under the detector is the likely cause of the first; that was not shown. |
| threads, an upgrade in TLS | For a minute after the last fault no master lasted, and servers refused handshakes. The load had just risen to 360, and clients' processes stalled about 30 times in each 10 s, against 3 before. The same seed then passed. **Whether the storm of handshakes prolonged this was not established.** |

## A test that became looser

When a tick's least rate fell to a quarter, so did the bound of `TestSilentClientsDoNotHoldUpAFanout`: see [the window](../fanout-window.md#the-least-rate).
In that test's model, and with one window for all fan-outs, a file's 3,000 cachers were told in 9 to 60 ms. Beside 500 or 3,000 silent cachers of another file they took 110 to 300.

## Not covered

No clock was stopped, no run had 50,000 sessions, and no import was made. The racing reads were Go's alone.
