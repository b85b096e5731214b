# A wait for the CPU moved the master's clock ahead

## How it showed

An independent review held one thread of the master between two system calls. The master's clock then jumped ahead for good.
Healthy clients kept stale caches, and a lock whose holder was cut off had two holders for 0.7 s. With no help, a busy test process once jumped by 1 s.

## Cause

The time spent suspended was taken to be `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`, read in turn, and the largest difference was kept.
A wait between the two readings therefore counted as a suspension.

Two more faults are of the same class, and were found by reading. Both of those clocks are slewed by a time daemon, chrony by up to 8% where leases allow for 2%.
And on systems other than Linux every forward step of the wall clock counted as a suspension.

## Fix

`clock/steady_linux.go` reads the monotonic clock on both sides of the other, and repeats until the two agree within 1 ms. The reading at the start does the same.
A change of less than that tolerance is ignored, so the clock of a machine that is never suspended is never adjusted. Merely swapping the two readings would undercount a real suspension, which is unsafe for clients.

The rate now comes from `CLOCK_MONOTONIC_RAW`, in the Python client too. macOS has a raw clock that counts sleep. On other systems a client still takes a step of the wall clock
for a suspension, which is safe for it, and a replica refuses to start. The code for systems other than Linux has been compiled, but not run.

An independent review then found that the Python client took the two clocks to begin level. In a time namespace whose `CLOCK_BOOTTIME` is set back, it missed
suspensions. It now measures the difference as it starts (`test_a_time_namespace_hides_no_sleep`). The protocol's page and the Python
example counted leases on the slewed clock, and now take a tenth off for that.

We considered correcting Go's monotonic clock now and then, which needs no system call. But a correction may be backwards, and the clock must never go back.

## Test

`TestThreadThatIsHeldBetweenAnyTwoReadingsDoesNotMoveTheClock` holds the thread before each reading in turn. `TestBusyProcessFindsNoSuspension` uses the real clocks.
`TestSlewingDoesNotChangeTheRate` and Python's `test_the_clock_is_not_slewed` use simulated ones: no real clock was slewed. Mutants of rule L2 restore each fault.

## Cost

Every reading of the clock, and so every cache hit, now makes one system call. Replicas no longer start on the BSDs.
