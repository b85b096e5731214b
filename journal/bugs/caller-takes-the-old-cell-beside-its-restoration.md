# A caller took the old cell beside its restoration

**Found by** an independent test of the operator's tools, in three ways.

**How it showed.** An old cell ran beside its restoration, and a new caller's addresses led to both. It read stale files, wrote to the old cell, and got locks there.

- With the members' host names moved to the restoration, 24 of 90 reads were stale, and the old cell never halted.
- With an old proxy in the list, 41 of 80 were.
- With the restoration paused for 3 s, 12 of 16 were, and so was each that lost one SYN.

**Cause.** The caller did not greet an address that the cell said it heard, or did not say that it had lost. It gave the others between 25 ms and a second, and never asked again.
The old replicas did not look up their peers' names while their connections lasted, and the restoration, which knew them only by those names, called itself.

**Fix.** [A caller greets its addresses itself](../roll-call.md), waits up to 3.5 s, and goes on greeting. A client, proxy or agent that finds the restoration leaves the old cell for good. Replicas keep looking up their members' names, and halt if one leads to the restoration.

**Tests.** The scenarios with a `restored` server, in Go and Python; `TestSessionEndsWhenItsCellsRestorationAnswersLate` and the others in its file; `TestLaterSessionDoesNotTakeACellThatHasBeenRestoredMeanwhile`;
`TestAgentPassesNoCallToACellWhoseRestorationHasAnswered`; Python's `test_restoration.py`.

The reproduction with an old proxy had to be changed once this release no longer worked with a cell of 0.7: it takes its backup with 0.7's command, and its control runs a proxy of 0.8.

**Cost.** Three handshakes at a login in place of one, and longer waits beside dead servers. [The figures](../roll-call.md#what-it-costs) are also the new limits of the tests that pinned the old ones.

**A later test** found that a proxy that had left its cell still listed that cell's replicas in its refusal, so new callers went there. The refusal now names no cell (`TestProxyLeavesItsCellWhenTheRestorationAnswersLate`).
Its earlier clients had learned those addresses, and [are now told to leave](clients-outlasted-a-proxy-that-left.md).

**What is left.** A restoration that stays silent for longer than its wait is passed over, and the old cell is used until it answers (`TestKnownIssueRestorationThatStaysSilentIsPassedOver`).
Until then the caller sees just what it would beside a dead server, where it must be served within 5 s.
A restoration at a few addresses of a large fleet, at each of which the old cell still hears a proxy of its own, may be missed by the sample (`TestKnownIssueRestorationAtOneAddressOfALargeFleetIsMissed`).
