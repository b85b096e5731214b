# One principal could fill the whole pool for sessions

## How it showed

An independent review had one principal take its share of the pool, about 61%, and then do only what goes on beyond a share.
In each of five ways it reached 84 to 118% of a small pool, and another principal could then open no session.

Two of the simulator's first 1,200 seeds with a small pool had ended with a client that could open no session. In one, a single session's lanes
weighed twice the pool. The workload had then been changed to close a session, which hid the bug. That change is undone.

## Cause

What is never refused was not paid for beforehand:

- A session's first lane, which adds half to its weight.
- A brief error in each of its old lanes.
- Up to 64 cancellations, which weigh three times as much as the session. A release that cancels needs no claim.
- Errors that the master does not foresee, and so cannot shorten: those of the cap, of a quota's rate and of a lost race.

And a change was admitted if there was any room, though it could add 1,023 lanes. That matters only in a very small pool.

## Fix

- A session pays for one lane from the start, and a lane for a brief error. A change is judged with the lanes that it would add.
- From cell version 3 the master marks the change of a principal that has no room with `brief_error`, and the state shortens whatever error it remembers.
  The first reply is still whole. Such a principal no longer has to make one change at a time.
- A cancellation for which there is no room raises the session's `laneBar` instead. Before version 3 it waits.

Before version 3 the errors that the master does not foresee can still fill the pool: see the README's known issues.

## Test

`TestWhatGoesOnBeyondTheShareCannotOverfillThePool` in `core/master`. `TestChangesTakeEffectOnceWhicheverCopiesAreDeniedTheirLanes` in `core/state`
checks the bar against P8, with any copy of any change logged at any time.

## Cost

A lane weighs 208 bytes in memory, where it weighed 160. Cell version 3 has one more field in commands. Beyond its share, a principal's retry of a failed change
is told only the code, and its cancellation can have earlier changes of that session refused, if they are still on their way.
