# Thirteen violations of the simulator, traced

A sweep at `1d84a3ad` had thirteen. All repeated at `a934a7fd`, where they were traced with a build that prints more. None was a wrong answer, and no check was changed.

## 204201344: a proxy never found the master

This was a fault of the simulator, and is fixed. A cell of one replaced r1 with r2. The proxy heard of that only in the report with which it changed from a tunnel to a direct link,
and that report reaches the relay in a `Tick`. The router is given the members after the next report, but r1 stopped first. So the relay knew of r2, and the router kept dialling r1.

A real proxy with no master asks at the addresses that it was given, and compares the answer with the members that it *links to* (`Proxy.rediscover`). So it recovers.
The simulator compared it with the relay's, and saw nothing to do. It now does as the real one. The seed's trace is the same until 2.69 s, when the proxy's clients are served again. It is in `TestSeedsThatHaveFailed`.

## 254200581: no proxy found the master

The proxies were right: the master never announced itself, since no majority had confirmed its state (V4). Of four voters, r2 had a wrong state and r4 an empty disk, so r4 had to catch up first.
The master had lost power before its first flush, so its store was at index 1, which lacks the cell's id. It sent that every 9 s, and r4 refused it as malformed. A later store could not be saved until it was confirmed.
With the simulator patched to send r3's store, at index 21, the same seed recovers.

This is not fixed. Two sound voters of four are no majority, so P10 promises nothing, and with a sound majority the save goes ahead. It also takes a master that has never flushed its store, which happens within 30 s of running.
It is akin to the known issue of a wrong state beside an empty disk in a cell of three, but its cause differs, and the master's status says only that r4 is catching up.
`TestEmptyDiskCatchesUpThoughNoStoreWasEverSaved` holds the case that is promised: in a cell of three, two stores are at index 1 and the third disk is empty, and it catches up.

## 204200675: a grace period was cut short

This is the known issue of a stopped clock that nothing on another machine has shown. The master's machine was stopped twice, for 126 and 133 ms. The seed's only proxy was the master's own.
Two of its answers were 354 ms apart, which is over the 300 ms that break a streak there, but the clock that the two share showed 101 ms. So a dead client's session ended 31 ms before the grace period that it had earned.
The seed's followers had no proxies. Real ones do, and by reading their answers would have shown the stop.

## Ten dead clients that kept their sessions

Each is the [known issue of a slow handover](../bugs/brief-handover-gave-a-dead-client-a-grace-period.md). In each, after the client died, a proxy's answers on either side of a handover were over 300 ms apart on its own clock, and the new master began a new streak for it.

| seed | lease, s | first such break, s after the death | gap, ms |
|---|---|---|---|
| 54200503 | 2 | 0.79 | 300 to 306 |
| 54200915 | 3 | 2.07 | 300 |
| 54201375 | 2 | 1.18 | 311 |
| 54201464 | 2 | 1.84 | 325 to 328 |
| 254200752 | 1 | 0.84 | 311 to 323 |
| 504200424 | 1 | 0.95 | 304 |
| 504200746 | 2 | 0.78 | 301 to 302 |
| 504201559 | 1 | 0.55 | 300 to 303 |
| 1004201051 | 2 | 0.55 | 303 |
| 1004201288 | 2 | 2.69 | 328 |

The last comes after one lease, but the first handover started that lease again, 0.9 s after the death.

## A further sweep

1,500 new seeds with the simulator's fix had one violation, 255300128, which also fails without it. A cell of four lost power 0.26 s after r5 was added, with two disks rolled back, and then had no master.
The four voters said that they waited for r5, which was running and said that it was not a member. Half of the voters were bad, so P10 promises nothing there.
But the same happens with sound disks, so it is [an open bug](../bugs/voters-could-not-call-a-learner-that-they-awaited.md): no store had r5's addition, so nobody dialled it.
