# The simulator and torture, on the last code of version 8

Both ran once, at `508c152f`, beside [the recorded check](last-check-of-version-8.md) and [the reproductions](reproductions-at-version-8.md), with a load average of about 100.

## Torture

```sh
bastion-lab torture --seed 27011004 --duration 30m --rules
```

On six cores it made 1,225 faults and 31 trials of P10, and checked 3.6 million operations, with **no violation**. No wait was excused. The slowest recovery took 2.4 s.

## The simulator

20,000 new seeds: 8,000 from 9,400,000, and 800 to 1,600 from 940,000 past the start of each of the ten special ranges. **One had a violation, which we put down to its oracle.**

In seed 9405100 a cell of one restarts, and its clock later stops for 0.8 s. No other machine has answered that run. Just after the stop a proxy answers for the first time, within the lease of a client that has crashed.
`revealStops` takes any such answer to show the stop, and so demands a grace period for that session (P6). But a first reading has nothing to be compared with.
That is the case that [the guarantees leave open](../../docs/guarantees.md#a-clock-that-stops). The session ended 0.9 s after its lease, in true time.
The oracle is unchanged. It should ask that the same proxy had answered that run before the stop.
