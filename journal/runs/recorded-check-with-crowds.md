# The recorded check, with crowds, zones, listings and feeds

An independent review recorded what clients sent and got while nodes failed, from `4ad0c158` to `4b6989ef`. **It found no lost write and no wrong answer.
Ten of 37 runs broke a promise of time.** Each had six shared cores, often with three other runs, on a 32-core machine whose load average was 60 to 500.

## What was added

Up to 400 more sessions cache and watch four names, keep a listing of 1,500 children by its changes, and follow `group.Changes` and feeds. Every feed is compared
with the acknowledged changes, with other feeds, and with `ReadTree`. Servers and clients name zones. New faults stall or mute clients and proxies for 0.3 to 10 s, and take whole zones.

So small a cell seldom sends a wide invalidation, and never gathers its shards' work. In a *forced* build those thresholds are lowered, so that it always does, on threads.
Three forced builds also had a log of 128 KiB, so that followers send snapshots. Nothing here had a region's size.

## Runs

| seeds, from 710000 | build | faults | result |
|---|---|---|---|
| 1 to 10 | shipped, no crowd | the ten old themes | kept |
| 11, 12, 14, 17, 23 | shipped | proxies, stalls, zones, storms | kept |
| 18 | shipped | an upgrade from `b30bd03c` | kept |
| 13, 16, 19, 21, 22, 24, 28, 29, 34, 35, 36 | forced | the same, with holders, disks and snapshots | kept |
| 20 | forced, `-race` | proxies | HTTP waited 7.0 s, and a feed 9.8. No race. |
| 25, 26 | forced | holders; zones | no lasting master for 45 s |
| 30, 31, 32 | forced | storms | waits of over 5 s, among elections that no fault caused |
| 33, 39 | forced | storms | each lost one session with a lease of 3 s |
| 38 | forced | the master stalls | a wait of 5.1 s |
| 40 | shipped | a storm | waits of over 5 s; ten terms passed in 20 s |

Seeds 25, 26 and 30 to 33 failed while a benchmark had the whole machine. Seeds 38 to 40 ran together, with another and with builds, at a load average of 130 or more.
We think that all were starved of CPU, but have not shown it. To test that, 39 and 40 were each run once more with the same programs, as the load average fell from 65 to 32.
Both kept every promise, and no fault cost a client that was owed service throughout over 2.1 s. That does not cancel the failures.

**Controls.** Forged records fail each of the five new checks. A master that does not record what a lapsed cache missed (790003), and a proxy that shares an answer with a later read (790004), gave stale reads that were caught.
A proxy that does not wait for its cachers was caught in only one run of four (790009; not 790001, 790006 or 790007). In the forced builds the wait below hides it. So this is weak evidence for that rule.

## Wide invalidations kept taking a cache lease

In the forced builds whose times we read (28, 34, 35, 36, 38), most writes to a popular name took 2.2 s or more, from start to end. Leaving out the gateway's sessions changed nothing. In seed 12, as shipped, about half took under 120 ms.
By reading: a proxy tracks a session that has moved only once a renewal names no open wide invalidation, and until then keeps every one open for a cache lease.
So if one begins every two seconds, that never ends. It is not fixed, and the cause has no test.

## Torture and the simulator

Both now have zones. Simulator seeds 175,000,001 to 175,006,000 broke no promise. Three panicked in the simulator itself, on an address with no proxy, and pass now that it refuses those.

| torture seed | program | result |
|---|---|---|
| 710003 | shipped | 150 faults, ten of zones, one of those with reboots after a suspension: no violation |
| 710007 | shipped | The reboots passed a stricter check. The final audit went into jeopardy while a benchmark had the machine, so the history was not judged. |
| 710003, three times | never suspends | None reached the reboots, so **that check has not been seen to fail**. They are put off while any disk is in use, as by a restored cell. One run timed out, one passed, and one had 22 violations; those shown were of P10, during the benchmark. |
