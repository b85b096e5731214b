# A gate that opened late woke no Python party

## How it showed

A reading of the barrier's code suggested it, and a test with a real cell confirmed it. The gate was written for a party that was no longer waiting.
Another party of that round slept until its timeout, though the round had passed.

## Cause

Parties watch the directory's children, and a write of a gate that exists changes none. Usually its writer wakes them, by deleting its confirmation as it passes.
One that has given up meanwhile keeps its files for its next call, so the others waited for that call, or for the end of its session.

Go's parties do not hang, because they also look at each renewal of their own session.

## Fix

A Python party looks again after 2 s with no change.

A watch of the gate would be prompter, but a party would have to wait on two watchers. A change by the party that gave up would not cover one that was killed. Neither was built.

## Test

`test_a_gate_that_opens_after_its_writer_gave_up_lets_the_others_go`, and in Go `TestAGateThatOpensAfterItsWriterGaveUpLetsTheOthersGo`, which passed already.

## Cost

A Python party that waits reads the gate every 2 s.
