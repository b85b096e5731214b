# A follower complained of probes that it had lost while it was cut off

## How it showed

The simulator found it, in liveness seed 9522865 at `96c98fb7`. One replica of three could send nothing for 13.5 s. About 2 s after that had ended, the master stopped hearing the other follower.
A second later it resigned, saying that "calls of real size were not getting through". They were. The handover took 7 ms, and nothing was lost. [Independent testing](../runs/testing-the-probe-fix.md) then showed it on the real programs in 11 trials of 21, and in none of 21 with the fix.

## Cause

The pause between [probes](../../internal/core/consensus/README.md#probes) grows to 4 s while they go unanswered. When the cut ended, the follower's pings and its probes of the other follower were answered at once, but
it did not probe the master again for 2.7 s. Until then it complained, of probes that its own cut had lost. The other follower, which the master could no longer hear, was counted with it, and two of three are a majority.

The next probe was followed by another pause of 4 s, though it was answered. A real fault of the master went unnoticed by that follower for as long.

## Fix

When the master answers pings promptly again after 2 s of silence, a follower with unanswered probes sends a small one at once, and the next after half a second (`regainsMaster` in `consensus/probe.go`).
What counts as a complaint is unchanged, so a master that does drop large packets goes no later. The stale complaint can still stand for the 0.4 s or so in which suspicion dies down.

## Test

`TestProbesThatAFollowerLostWhileItWasCutOffDeposeNobody` and `TestFollowerThatWasCutOffSoonNoticesAWrongMTU` both fail without the fix.
The seed is in `TestSeedsThatHaveFailedToBeLive`, but the fix gives it another second fault, so it proves nothing by itself.

## Cost

Up to two more probes from a follower after each such silence. No format or protocol changes.
