# The recorded check, at `89abfbf`

An independent review ran a check that was written from the documents alone. Five replicas and a spare, three proxies, a DNS server and five Go client processes each had a network
namespace of their own, with the shipped timeouts. It records what clients send and get back under random faults, and judges that against [the list of promises](../../lab/promises/PROMISES.md).
The check was used unchanged. Two seeds ran at a time, on four cores of a 32-core machine that other work held at load averages of about 100.

## Seeds 81001 to 81010

Each seed has a theme: processes, network, proxies, disks, members, holders, sick servers, a storm, a storm aimed at caches, and all mixed. Three ran in TLS.
**All ten passed**: 29.6 minutes, 238 new masters seen, and 9,189,706 checks. The longest waits were 4.35 s under R24, 4.39 under R26, 2.18 under R27, 2.07 under R30 and 3.96 under R41.

| | promise | verdict | what was checked |
|---|---|---|---|
| R1 | acknowledged writes survive | kept | 21160 files read back at the end |
| R2 | grants survive | kept | 37493 sequencers honoured while held |
| R3 | releases survive | kept | 8078 sequencers refused after a release |
| R4 | revisions rise and never repeat | kept | 53603 revisions |
| R6 | no conflicting holders | kept | 12289 holds that were over before the next conflicting grant |
| R7 | sequencers rise | kept | 13383 grants |
| R8 | a stale sequencer fails a check | kept | 8636 sequencers refused after the next grant |
| R9 | a stale sequencer guards no write | kept | 8072 guarded writes in the order of their sequencers; 8667 sequencers refused after the next grant |
| R10 | reads are fresh | kept | 476407 first and last reads of a value; 2223559 like reads between those; 143331 reads of an absent name |
| R11 | reads return what was written, whole | kept | 770263 contents that match their generation; 771889 values that had been written |
| R12 | compare-and-swap | kept | 1565 conflicts that had a cause; 9965 swaps that followed what they named |
| R13 | listings are fresh | kept | 82826 listings; 4584 members that stayed gone |
| R14 | commits are atomic | kept | 560 conflicts that had a cause; 230869 first and last reads of a value; 3211 reads of an absent name; 574 refused writes; 3404 swaps that followed what they named; 183094 values from a write that was not refused |
| R15 | no read in jeopardy | kept | 13425 runs of reads |
| R16 | no read without a cache lease | kept | 62 runs of reads by a client cut off for a cache lease |
| R17 | locks last for the lease | kept | 1 JSON sessions that ended no sooner than promised; 12761 locks kept until let go; 18 lost locks kept for the whole lease |
| R18 | ephemeral files last for the lease | kept | 837040 members listed while alive |
| R19 | sessions outlast an outage | kept | 145 sessions that went through one |
| R20 | sessions outlast their proxy | kept | 3 sessions that went through one |
| R21 | a bad disk repairs itself | kept | 19 bad disks that caught up by themselves |
| R22 | at most once | kept | 161000 create-delete pairs that went well; 20 pairs with an error; 770263 sightings of a value at its one generation |
| R23 | an error means no effect | kept | 9 names left by a pair that may have left them; 20 pairs with an error; 1095 refused writes; 401111 values from a write that was not refused |
| R24 | watchers are told the latest | kept | 162639 changes heard of; 17777 watchers that ended only with their session |
| R25 | events are true and in order | kept | 185898 events; 151478 events in order |
| R26 | a fault costs at most 5 s | kept | 2452 Dials; 102367 calls |
| R27 | service within 5 s of an outage's end | kept | 541 Dials; 11045 PUTs; 22509 calls |
| R28 | a fault costs no session | kept | 14151 faults that sessions went through; 20 sessions lost through trouble of their own |
| R29 | no operator is needed | kept | 104 episodes after which the cell became whole by itself |
| R30 | a fault costs an HTTP caller at most 5 s | kept | 35652 PUTs |
| R31 | nothing crashes, halts or hangs | kept | 100 clients that finished their calls; 371 processes that did not end by themselves; 50 replicas that did not halt; 50 sound disks not set aside |
| R33 | mixed releases | not exercised |  |
| R34 | one of each | kept | 4 runs with copied or removed replicas about, and no wrong answer; 15 such replicas |
| R37 | paused holders | kept | 45 late calls of a holder that was frozen as its lock moved |
| R38 | lock-delay | kept | 5 lost locks that nobody got for the delay |
| R39 | a dead holder's lock moves on time | kept | 5 locks that moved within their lease |
| R40 | the lease that is granted | kept | 54159 renewals no longer than that; 3423 sessions |
| R41 | a dead cacher costs a cache lease | kept | 31209 writes of cached names |
| R42 | an expired session stays so | kept | 6 later calls refused |
| R43 | Close frees everything | kept | 420745 members gone after a Close; 2283 sequencers refused after a Close |
| R44 | no claim is left behind | kept | 28 claims only of dead sessions; 545 queues looked at after the run |
| R45 | busy means busy | kept | 2772 refusals that had a cause |
| R46 | election.Lead | kept | 490 holds that were over before the next conflicting grant; 524 runs of the function that were alone |
| R47 | election.Current | kept | 201353 answers no older than an earlier one; 188217 answers that named the one who was leading |
| R48 | DNS | kept | 20656 answers that named the one who was leading |
| R49 | files over HTTP | kept | 740 conflicts that had a cause; 16597 first and last reads of a value; 249 reads of an absent name; 1938 refused writes; 2714 swaps that followed what they named; 143624 values from a write that was not refused |
| R50 | tickets | kept | 2367 tickets answered alike by two gateways; 32959 values from a write that was not refused |
| R51 | exit statuses | kept | 123 conflicts that had a cause; 678 first and last reads of a value; 5 reads of an absent name; 123 refused writes; 179 swaps that followed what they named; 11101 values from a write that was not refused |
| R52 | backups | kept | 6 backups restored; 1 failed backups that left no file; 723 first and last reads of a value; 1564 reads of an absent name |
| R53 | SIGTERM | kept | 24 servers that ended well on SIGTERM |
| R54 | changes of membership | kept | 38 changes of membership |
| R55 | eviction | kept | 5 evicted sessions renewed no more |
| R56 | only documented errors | kept | 65786 errors |

The other rows of the list are not judged from the record. The check still allows a cache lease of 4 s under R16 and R41, so it does not show the new 2.3 s (R94).

## Seeds 81011 to 81020, at `f033a13`

This commit has the first 17 changes after `89abfbf`. The load average was 290 to 670 when it was looked at. There were 7,984,579 checks, and **no lost write or wrong answer**.
Six seeds passed, and four broke promises of service. The causes below are judged from the faults alone.

| seed | broken | what happened | likely cause |
|---|---|---|---|
| 81012 | R24 (9 times), R27 (4), R41 (2) | A client that was given only the proxies waited for up to 10.9 s while all three were off the network and a majority of replicas was back. Other clients were served. | Clients dialled silent addresses one at a time. |
| 81013 | R28 (2) | Two sessions of 3 s expired when their client was cut off from the proxies. | The same. |
| 81014 | R27 (1) | One write of a `Sticky` client took 5.3 s after two replicas were isolated. | Not known. It may be the same, or the load. |
| 81017 | R26 (1), R27 (1), R30 (3) | A master that received no packet of over 300 bytes from the other replicas stayed for 11.4 s, and HTTP callers waited for up to 11.2. | A master was judged by small heartbeats. |

None of these seeds was run again on a later commit.
