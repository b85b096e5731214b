# `bastion lock` needs a second process, and the kernel

This is the first design, which guarded one process group. [lock-descendants](lock-descendants.md) replaced its tripwire, its margin
and its list of what is not covered.

**Problem.** The command must never run without the lock. The process that holds the session can be
frozen or killed like any other, and a frozen holder is the third of the failures that Bastion is built for.

| option | holder frozen | holder killed | every `bastion` process killed |
|---|---|---|---|
| The holder signals its own child | command runs on | command runs on | command runs on |
| ...with a parent-death signal | command runs on | grandchildren run on | grandchildren run on |
| A guardian that is told "stop" and "go" | command runs on: no order comes | safe | grandchildren run on |
| A guardian that is told "until T" | safe | safe | grandchildren run on |
| **...and a tripwire pipe** (chosen) | safe | safe | safe, on Linux |
| A cgroup with the freezer | needs a guardian too | needs a guardian too | needs a guardian too |

The first three rows and the last were rejected on paper. A cgroup would also catch processes that leave the
group, but it needs a delegated hierarchy, which a cron job or a container seldom has.

**Deadlines, not durations.** "Run for 10 s more" is wrong if the holder is frozen between reading the lease
and writing the message. So the holder reads `CLOCK_BOOTTIME` *before* it asks the client how long is left, and sends
the sum. Go's monotonic readings cannot be used: their origin differs in each process.

**The guardian is the command's parent**, not its sibling. A sibling learns the group's number only after the
command has started, which leaves a gap. As parent and subreaper it can also wait until the last member of the
group is gone before the lock is released.

**The tripwire.** `killall -9 bastion` takes holder and guardian together. The command inherits the reading end of a pipe
with `O_ASYNC`, `F_SETOWN` to its group and `F_SETSIG` to SIGKILL; the guardian has the only writing end. With
holder and guardian both killed, a grandchild survived in 20 of 20 runs with the parent-death signal alone, and in 0 of
20 with the tripwire. `go test ./cmd/bastion -run DiesWithItsWatchers/both` is that experiment.

**The launcher.** The tripwire can be aimed only at a group that exists, and at first [the command ran before it was](bugs.md). So its process now starts
as `bastion` once more, and waits. Three shorter ways would not do. A group made beforehand leaves the command no longer its leader, and then `timeout` or a shell
can walk out of it. Starting it traced takes away `sudo`'s privilege. And `sh -c 'read; exec'` alters its environment.

**How early to stop.** A guardian altered to print the time from its deadline to the return of its `kill`, pinned to two
cores of a Xeon virtual machine, 40 runs each:

| | median | worst |
|---|---|---|
| idle | 0.6 ms | 1.3 ms |
| 32 busy loops on the same two cores | 5.1 ms | 17.3 ms |

The margin is an eighth of what is left of the lease, at least 50 ms and at most 1 s; with the default lease it is 1 s.
Its price is a needless pause if a renewal comes in the last second of twelve.

**The terminal.** A group of its own takes the command out of the terminal's foreground. Always handing the terminal over
would stop the pager in `bastion lock /x -- make | less`. So it is handed over at the start only when stdin and stdout
are both the terminal, and otherwise when the kernel stops the command for touching it.

**The tests can fail.** With the guardian's stop, the holder's stop, the killing of leftovers and the tripwire each taken
out in turn, the test of that guarantee failed.

**Not covered**, and left to sequencers: a process that leaves the group (`setsid`, a job of an interactive shell) or
becomes another user; holder and guardian frozen together while the command is not; up to 50 ms after a suspended
machine wakes.

**A false alarm.** One of eight runs under the race detector failed two terminal tests at once, and one test's screen showed
the other's output: they had been given the same terminal. `creack/pty` v1.1.24 passes the address that receives the terminal's
number as a `uintptr`, which a moving stack invalidates; that is the likely cause. The tests now open their terminals
themselves, with the same assertions.
