# `bastion lock` kept the lock for ever with its job stopped

## How it showed

Found by an independent review.

With standard error full, a passing jeopardy left the job stopped and the lock held, and SIGTERM did nothing. A standby whose program was upgraded while it waited won the election and never ran
its command. A bad `BASTION_TIMEOUT` gave exit 5 even though a flag overrode it.

## Cause

The holder wrote its messages in the loop that passes on renewals and signals. It started the guardian by the program's path, and so got another release. The guardian
read the settings in its environment, for which it has no use.

## Fix

Messages go through a bounded queue. On Linux the guardian and the launcher are started from `/proc/self/exe`. Everywhere, a message with an unknown field ends the link, and so the job.
The guardian reads no settings.

## Test

`TestFullStderrDoesNotKeepTheJobStopped`, `TestWaiterRunsItsCommandAfterItsProgramIsReplaced` and `TestGuardianIgnoresSettingsThatFlagsOverrode` in `cmd/bastion`.

## Cost

Messages are dropped once 64 are waiting, and unread ones delay the release by up to a second.
