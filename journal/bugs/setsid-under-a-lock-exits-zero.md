# `bastion lock /l -- setsid false` exits 0, which is no bug

flock(1) exits 1 there. But `bastion lock` promises the status of its command, and gives it: setsid(1) forks when it leads a process group, and the parent exits 0.
It does the same when it is typed at an interactive shell. The lock is still held until the child has ended, and `setsid --wait` passes on its status, as docs/cli.md says.

The command must lead its group. Otherwise timeout(1) and shells would leave it, and lose the terminal and the signals that are passed on.
