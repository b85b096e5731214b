# Probes filled narrow links

## How it showed

An independent review gave each of five replicas a link of 3 Mbit/s. After one write of 60 KB, every link stayed mostly full for as long as the test ran, and small writes took 0.1 to 0.4 s, against 0.04 s
before there were probes. In the consensus tests' cell they waited for 2.5 s at that rate, and for over 13 s at 1 Mbit/s. An idle master on a link of 20 KB/s resigned because its commits waited behind its own probes.

## Cause

Late probes or commits made each follower send 128 KiB to every other. That made probes and commits late, so the doubt never ended. The pause after a probe was as long as the probe took, which keeps a link full.

## Fix

A path gets large probes only after a small one was quick, and none for 30 s after a large one has timed out. Until then the time of a large one is estimated from the small.
The pause is four times what the master's probes have been taking, and twelve times for the other followers'. In the tests' cell, writes now wait for 0.04 s at 3 Mbit/s and 0.3 s at 1 Mbit/s.

Below about 0.6 Mbit/s small probes alone still filled the links, which was [mended later](probes-filled-the-narrowest-links.md). Pauses that grew faster left waits of 5 to 6 s at 0.5 Mbit/s.
With real processes and a queue of 100 packets, small writes at 1 Mbit/s take about 2 s, against 3 to 4 s before this fix and 0.6 s without probes. A large write causes elections there, with or without probes.

## Test

`TestProbesDoNotFillNarrowLinks`, and `TestBusyMasterStaysThoughItsProbesAreLate` at 20 KB/s.

## Cost

A follower learns whom it reaches about 0.1 s later. While a path gets only small probes, a link that lets short bursts through at full speed looks wide.
