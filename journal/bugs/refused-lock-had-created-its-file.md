# A lock that was refused had created its file

## How it showed

[Independent testing](../runs/testing-clients-847fe01.md) of the real programs found it. Under a quota of two writes a second, `bastion lock` of a new name failed with `ErrLimit`, which says that nothing was done, and yet the file was there. Under a quota of one it could never lock a new name.

After the first fix, an independent review showed it again in two ways: a session with 16,384 locks got `ErrLimit`, and `bastion lock -n` in a cell that had just been restored got `ErrBusy`.
Tests then showed it for an evicted session, and for a lock that is still held after its node has been deleted.

## Cause

1. With `CreateIfAbsent` the Go client made three changes: a claim, the file, and the claim again.
2. The state makes a claim's file, and only then asks the locks, which can refuse. No other kind of change is applied in two parts.
3. A claim that waits has made its file. If it then lost the right to write, its caller got a plain `ErrPermission`.

## Fix

1. The Go client sends one claim that creates the file, as the Python client and the gateway already did. All six locks of the first case are now granted.
2. What an entry does is fixed for each cell version, so the master [screens such claims](../../internal/core/master/claims.go) as it proposes their entry.
   It logs a refusal in place of one that the locks would refuse, and defers one that the commands ahead of it in the log could make them refuse. This holds at every cell version, once the master has been upgraded.
3. The error of a claim that may have created its file, and has been in the queue, is `ErrUnknownOutcome` too: in Go, in Python and at the gateway.

`election.Campaign` is still two changes, a directory and a claim, as its documentation says, and a quota can refuse either. `election.Lead` tries them again.
`bastion lock -w` is three claims. The one that waits makes the file, which stays if the command then exits 1 because the lock is still busy. That is [as flock(1) does, and no bug](../runs/leads.md#bastion-lock--w-exits-1-and-leaves-the-file-that-it-made).

## Fixes that were rejected

- To judge the claim when it is admitted. It may then wait for cachers or for its turn, while other changes pass it.
- To log a doubtful claim without its invalidated names, so that the state has it redone. Those names also end a declared wait (F5), so a later master could have waited too little for cachers.

## Test

`TestLockOfANewFileIsOneChange`, the script `locks_create`, `TestClaimPastTheLimitCreatesNothing`, `TestClaimThatLosesToARivalAheadCreatesNothing`,
`TestWaiterThatCreatedItsFileIsNotToldThatNothingWasDone`, `TestAWithdrawnClaimMayHaveCreatedItsFile`, and one of the Python client's.

## Cost

For an entry with a claim that may create its file, the master reads through the commands that are in flight. A deferred claim takes another round of the log, and others can pass it.
It can be deferred again: while its session's claims in flight could take it to its limit, or, if it will not wait, while its name keeps being both claimed and deleted.
[Independent testing](../runs/testing-creating-claims.md) saw waits of up to 8.5 s in a session with 16,380 locks and 64 other claims in flight. That has [since been fixed](later-claims-kept-passing-a-deferred-one.md).
The fix was kept, because a wrong answer is worse. The same testing noticed that tooz had come to report a lost right to write as a timeout, which it no longer does.

A client cannot tell whether its claim made the file. So `bastion lock` exits 3, where it exited 4, whenever it loses the right to write as it waits.
