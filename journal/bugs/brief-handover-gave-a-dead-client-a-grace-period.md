# A brief handover gave a dead client a grace period

This bug stayed open for the reasons below, and [was fixed later](../timekeepers.md#a-slow-handover) by a form of the third option.

**Found by** the simulator, in seed 250091392 at `9b38422a`, and in seed 1402 at `300a891c`, where the gap was 301 ms.

**How it showed.** A client died while the mastership was handed over twice a second. Its lease was 3 s, and its session lasted 11.5 s.

**Cause.** A trace of that seed shows that one handover broke its proxy's streak. A streak breaks at a gap of half the cell's shortest lease, which there was 0.3 s.
The two masters' clocks counted about 0.12 s between the proxy's answers, since time stands still for them in a handover. But [the proxy's own clock counts too](stopped-clock-earned-no-grace-period.md), and it showed over 0.3 s.
So the contact rule did as it says. With the default shortest lease it takes a gap of 1.5 s.

Seed 1402 also fails at `5ce4f272`. Its session has the cell's lease of 2 s, and each of its handovers leaves the cell with no master for about 0.1 s before the successor's first commit begins.

**What was tried.** One line allowed the first answer after a handover a gap of one heartbeat more. Seed 1402 and the test below then passed.
But a session of 0.6 s lost its grace period when its master had been paused for 0.39 s just before the handover, which can take its only chance of a renewal. So the line was dropped.
No other test in `master/lease` noticed that; `TestBriefStopJustBeforeAHandoverEarnsTheShortestLeaseAGracePeriod` now does.

**Why it stays.** The successor is given the same readings after a slow handover as after such a pause. None of these was built:

- To overlook the proxy's clock across a handover would end a live session whose master was paused just before it. That is the case "it hands over at once" of `TestStopOfTheMastersClockEarnsAGracePeriod`.
- To send one more heartbeat as the handover begins would shorten the gap by up to 0.1 s. But its answer would come after the note, and so hide just such a pause from both masters.
- To judge each gap by each session's own lease takes a record of gaps, in the handover's note too. For seed 1402 the note would also need the shortest lease that was granted, since the log has only the longest. That is a new rule for ending sessions sooner, and it would help only where the shortest lease has been lowered, or a handover is very slow.

**Test.** `TestSlowHandoverEarnsAGracePeriodOnlyForLeasesThatItTookHalfOf`.
