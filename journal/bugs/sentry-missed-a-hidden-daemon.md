# The sentry missed a daemon that /proc hides

## How it showed

Found by independent testing of the real programs.

An ordinary user's job, without a cgroup, had a daemon that forbids tracing, as ssh-agent does. `/proc` was mounted with `hidepid=2`. When holder and guardian were killed, the daemon ran on beside the next holder.

## Cause

The [sentry](job-outlives-holder-and-guardian.md) looked for the mark only on the processes that `/proc` lists, and on the newest 32 numbers. The daemon had no tripwire either, since its process group could not be read.

## Fix

Neither prlimit(2) nor kill(2) needs `/proc`. Where that is mounted with `hidepid`, the sentry ends by trying every process number, the newest first, until it finds no new process with the mark.

## Test

`TestSentryKillsADaemonThatItCannotSee` in `cmd/bastion`.

## Cost

After a guardian's death on such a machine, the sentry makes a system call for each possible process number, of which there may be four million.
