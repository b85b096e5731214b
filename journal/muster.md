# A round that begins in parts

One run of [a million](million.md#on-separate-machines) had a needless election as the master began a round for some 300,000 cachers.
It visited them all in one step, and a master that is silent for 200 ms is deposed.

## The measure

`go test ./internal/core/master -run - -bench PopularWrite -benchtime 9x` times every call into the master through a write to a file that all
sessions cache, with no sockets. They either renew and acknowledge, or all lapse. These are ranges over both cases and three runs each, on two cores of a
busy Xeon virtual machine, in ms.

| cachers | the step that begins the round, median: before | after | the longest step of any kind, in any write: before | after |
|---:|---:|---:|---:|---:|
| 30,000 | 1.1 to 1.5 | 1.0 to 1.5 | 1.9 to 2.9 | 2.0 to 4.1 |
| 250,000 | 17 to 22 | 2.1 to 2.4 | 22 to 33 | 5.7 to 6.6 |
| 300,000 | 21 to 29 | 2.0 to 2.8 | 27 to 33 | 3.5 to 9.5 |
| 1,000,000 | 80 to 106 | 4.3 to 5.7 | 95 to 125 | 6.4 to 15 |

A second long step was news: each proxy that connected had the master look through every open round for cachers that it could not reach, 17 to 21 ms for a million.
Applying the write takes under 0.1 ms, since it removes no interest.

**The guess is only half confirmed.** The step was long, but for 300,000 it was a seventh of an election here. The profiles of the real master, with
its far larger heap, make it 90 to 150 ms. So it can have deposed that master only together with the rest of a full loop. **We have not run a million on separate machines since.**

## The mend

| on paper | |
|---|---|
| Walk the topic's own list of sessions | It is reordered as interests go, and the walk would miss some. |
| Walk all slots, and ask each session whether it has the interest | Nothing to begin with, but every large round then costs as much as the whole fleet. |
| **Copy the slots into a bitmap, and walk that** | Chosen. It visits no session, and says at once whether the walk has yet to come to one. |

A round of more than 32,768 enlists so many as it begins, and as many at each tick. `master/muster.go` says why C2, C5 and F5 hold as before.
Its cachers are told once all are enlisted, which by arithmetic is 70 ms after the start for 250,000, where it was 20. Smaller rounds go the old way.
A write with three cachers or none took the same as before, within the noise. A throng is no longer searched for the unreachable: renewals tell them too.

What still grows with the cachers is making the bitmap, and dropping those that are done with: some 3 to 6 ms each for a million.
**The bound is for each name.** One atomic change to a hundred popular names still does a hundred first parts in one step.

## The tests

Four scripts, `*_muster*`, enlist one cacher at a time, and catch six mutants. `TestNoCacheIsEverStale` plays each seed again with parts of one or two, and
the simulator has parts of one in every fourth seed. In its first 300 seeds 868 rounds began so, and 358 times a renewal came before the walk did.
`bastion-lab sim --seeds 950001-960000` found no violation. The simulator catches four of the six mutants within 400 seeds. In 2,000 it misses the two that
make a change wait too long, one of which is the renewal that does not enlist: only its script guards that.
