# `bastion lock` ran nothing without `/dev/null`, and had three other small faults

## How it showed

Found by [independent testing of the real programs](../runs/testing-operators-tools-a-third-time.md). In none of these did a job run without its lock.

1. In a chroot with no `/dev/null` it exited 126, and blamed the limit on processes. `a02c09d` ran the command.
2. An executable script with no `#!` line exited 126. flock(1) runs it with the shell.
3. The job did not inherit an ignored TERM, QUIT, USR1 or PIPE, as it does under flock(1).
4. Holder and guardian together had 73 threads with 128 processors and 138 with 256, where the documents said to allow 55.

## Cause and fix

1. Go opens `/dev/null` for a child's output that is not given, as the sentry's were not, and the error was dropped. They are now given the reading end of its pipe, and the error is reported.
2. The launcher called execve(2) alone. It now falls back to `/bin/sh`, as execvp(3) does.

## What stays open

3. Go's runtime installs its handlers before any Go code runs, whether or not a signal was ignored, except for HUP and INT. It offers no way to ask what they replaced, and an exec resets a handled signal to its default.
   Only C code that ran before the runtime could see it. We did not try that, since a build without cgo would then treat signals differently.
4. The runtime's own records of that many processors fill the heap far enough to start a garbage collection, which takes a thread for every fourth processor. With 256, `GODEBUG=gctrace=1,inittrace=1` shows it
   before any of our packages is initialized, and Go never ends an idle thread. Only `GOMAXPROCS` in the environment comes early enough. The holder could set that for the guardian, but not for itself.

[The command line's page](../../docs/cli.md#locks) now says what happens in both cases, and what to do.

## Test

`TestJobRunsWithoutDevNull`, and `lock.txt` in `TestScripts`. Expected to fail: `TestKnownIssueJobDoesNotInheritAnIgnoredSIGTERM`, `TestKnownIssueThreadsGrowWithTheProcessors`.

## Cost

A file that is neither a program for this machine nor a script is now given to the shell, whose message and status it gets.
