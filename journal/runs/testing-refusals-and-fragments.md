# Independent testing of certain refusals, fragments on a proxy's link, and the handshake queue

Commit e175e308 was tested, for the fixes b6b9104d, a610b630, 6a6698a1, 5778c1d9 and 75dd160c. The real programs ran as separate processes, on three cores of a busy machine.
No lost data, second effect or wrong answer was found.

## What was run

- **Refusals (P8).** Five runs of 30 to 40 s made about 250,000 changes through full proxies, while masters and proxies were killed and paused and connections were reset. Two runs had proxies and clients of 847fe015 and a02c09d, and one had replicas of 847fe015.
  About 64,000 changes failed for certain, and none of those took effect. Every success had the revision that its caller was told. The Python client took part in four, but had the right to write in only one. A client that was broken on purpose gave 311 violations, so the check can fail.
- **Caches behind a narrow link (P4).** Eight runs of 40 s used links of 1 to 50 Mbit/s, seven of them with failovers, cuts and resets, and four with an older release at one end. Eight more had a wide link. No read was stale or torn, and no session was lost.
- **Raw bytes on the link.** A relay cut 10,877 frames anew at random, and nothing failed. It then sent about 1,400 broken, nested, empty, oversized and reordered sequences of fragments, in both directions. No process died, the master stayed, and the proxy served again afterwards.
  That relay also altered and dropped valid messages, so the lost sessions and wrong contents in those two runs are not counted.
- **Large changes after a refusal.** The first case of 5778c1d9 showed no second without a write. A search of the guarantees, the protocol and the limits found no promise of order among concurrent changes, and the order was not measured.
- **Handshakes.** Under about 120,000 replayed TLS hellos in 14 s, all of 372 commands succeeded, the slowest in 0.35 s. With 847fe015 the slowest took 0.43 s.

## Find

Since b6b9104d, a fifth to a third of a burst of large writes with deadlines of 20 s fails with `ErrOverloaded`, in four runs of four. Before it all were made in time, in three runs of three, and with replicas of 4 GiB within 11.5 s.
The rule of half the time is documented, but this cost is not, and the journal of 5778c1d9 still says that all of these writes succeed.

## Changes to existing tests

- The simulator's check of P8 (a610b630) is as strict for every change that a proxy's relay was given. It excuses only one whose every sending the simulator itself dropped, by its own count. It did so 40 times in 800 seeds, and the count never went below zero.
  It caught three planted bugs within 150 seeds each: any one refusal clears the doubt; the client counts the master's refusal; the proxy marks the master's refusal as its own.
  The tests of `relay` and `session` miss the last of these. As before, the simulator's changes have no deadlines, so it does not try shedding.
- The two Python mutants (b6b9104d) are the same faults in the new wording. They were read, and not run.
- `TestACallThatFindsNoRoomIsNotShed` is stricter. The known-issue test of a change that was once refused was replaced by a table whose first row is its case, with the new flag.
- 6a6698a1 changed only a comment of a known-issue test, and added fields to the lists of formats. 75dd160c changed only types in an existing test. 5778c1d9 changed none.

## Leads not followed

- With 256 kbit/s into a proxy and three large readers, a small call waited over 5 s in 12 of 50 runs with fragments, and in 8 of 50 without. It waited over 8 s in 6 and in 2, and once for 22.7 s with fragments.
  The cores were crowded, and the difference may be chance. Both exceed the README's "5 to 8 s" in "one fault of thirty". Perhaps a client that is renewed no longer leaves to save its lease.
- Fragments were not tried in TLS. Neither were full proxies behind HTTP or gRPC, or a stalled server's handshakes.
