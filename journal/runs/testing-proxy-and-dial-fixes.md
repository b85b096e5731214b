# Attempts to break the fixes to proxies, host names, renewals, the cap, the fence, slow masters and snapshots

This is independent testing of commit 05f4386, and in its last runs of 823dd58. Servers and clients were separate processes in a network namespace, on four cores of a busy machine.
Nothing lost data or gave a wrong answer, but these runs measured waits, moves and sessions, and no history was checked.

## What was found

1. **A pinned client that was given one host name for several proxies is slow to leave one that is cut off.** In two runs, 17 of 18 writing Go clients waited for 5 to 10 s, and so did 8 of 8 in Python in one.
   Most clients with a lease of 3 s went into jeopardy. With a list of the same proxies the wait was 0.2 s. By reading, a search never dials the name of the present connection. Before 34ec4aa they stayed for the whole fault.
2. **A name whose servers are all down counts as one server.** Given a name for three members that were down, and one for two revoked servers, Go and Python gave up as not permitted, in three runs of three.
   With a list, and before 34ec4aa, they reported an outage.
3. **The fence loses a flushed response of length 0 whose handler then hijacks the connection,** unless the handler gave a status. Of 80 shapes of handler and request, only that one lost bytes.
4. **One changed test is less strict than it was.** See below.

## What held

- **The new rule for proxies (62a2a74, f7abcd8).** Three proxies had 300 clients. With election timeouts of 200 and 500 ms, the master was paused for 0.45 to 6 s, or made to stutter. At 200 ms it was also flooded with large and small calls.
  No client moved or went into jeopardy, and no proxy was seen to fail `/readyz`.
- With a timeout of 20 s, which P10 does not cover, the recorded cost showed. Pauses of 2.5 to 4 s moved 50 to 74 clients, most of them to a replica at first, against 0 to 7 with the rule turned off. No session was in jeopardy.
- In TLS, with two proxies of three dropping large packets, the longest wait was 1.1 s in three trials, against 3.7 to 4.5 s with the rule turned off.
- **Slow renewals (1cf6a66).** Clients with a lease of 30 s were served within 1.3 s after a link of 64 kbit/s healed, in three trials. The old program was not run, so this does not show that the fix is what helped.
- **The cap (45cf45d).** The first case was run again at version 3, and the cap came back after the dip. The three cases that are known issues were not run.
- **Slow system calls (e7344bb).** Each reading of the clock was delayed by 0.4 to 20 ms. A master was replaced in 8 trials of 8, and a slow follower unseated none in 4. The longest wait was 1.3 s, and no session was in jeopardy.
- **Snapshots (db70c7d).** A follower with too little room tried again after 1, 2, 4 and 8 s, and caught up 0.5 s after it had room. Writers waited for 8 ms at most.
- **`grpcfence` (0f1e49d)** was only read, and its new tests were run with the race detector. Nothing was found.

## The tests that these commits changed

- `TestAProxyWhoseMasterAloneIsSilentIsNotCutOff` is **not as strict as before.** The old test fails on the new code, and the new one no longer covers a silent master that the followers keep.
  A mutant that counts as cut off after 30 stalled and unserved rounds failed the old test, and passes the whole package now. The test does still catch three other mutants.
  The case that it lost needs an election timeout that P10 does not cover, or perhaps the referral below.
- `TestClientsLeaveAProxyWhoseLinkPassesOnlySmallPackets` is as strict. Its body moved to a helper, with the same set-up and the same limit of 1,500 bytes.
- The relay's test world gained a switch that is off unless a test sets it, which changes no other test.
- 34ec4aa, 1cf6a66, 45cf45d, 5b41253, 0f1e49d, f7abcd8, e7344bb and db70c7d only add tests, and change none. The three expected failures of 45cf45d are new cases.
  The cap's new tests copy the steps of `share` and do not call it, so by reading they would not notice if it stopped calling `holdAssumption`.

## Not covered, and leads

- One tenant flooded three proxies whose links to the replicas had 1 to 20 Mbit/s. In most runs another tenant's 150 idle clients dialled 900 to 11,000 times in 25 s. At 1 and 2 Mbit/s some went into jeopardy, and writes waited for up to 27 s.
  No session was lost in the runs that finished; four of twelve ran out of time with no result. It is much the same with the new rule turned off, and may count as overload. It was not traced.
- By reading, a referral keeps a master's name in a follower's reports for five election timeouts. So "followers give up a silent master within 400 ms" may not hold when no election follows.
- By reading, the second find also applies to servers of another cell, and so to `Redial` and `Lead`.
- Cells of five, mixed releases and IPv6 were not run.
