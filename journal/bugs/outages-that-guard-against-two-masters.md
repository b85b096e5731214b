# Four outages that stay, since each looks like a case that loses data

**Found by** the simulator, the recorded checks and reviews. Each has a row in [the known issues](../../KNOWN_ISSUES.md) or [the limits](../../docs/limits.md#outages-that-need-an-operator), and a test that is expected to fail.
The fixes below were weighed by argument, or by a control of the model where one is named. None was built.

## A vouch that comes before the replica hears of an earlier run

A vouch covers the runs that were admitted up to the last entry that the replica knew of. A longer log may then show one more.

| fix | why not |
|---|---|
| The vouch covers every run. | That run may be a copy that was started after the word. The control `VouchCoversLaterRuns` fails. |
| The disk lists its own earlier runs. | The likeliest to be safe, since a copy's run would not be listed. But the candidate does the weighing, so each vote would have to carry the list, and the model would need it. It would save one command, which status already gives. |
| The command gives the word again by itself. | The word is about the moment at which the operator gave it, and the longer log may come up at any later time. |

## A replica that moves to a new address with an empty disk

The others see a silent member, and an empty disk of its name where their lists have it. They see the same when the lists are out of date, the member is down, and a former member's machine has been wiped.
To admit that disk [gave two masters](former-member-stood-in-for-a-silent-voter.md), and the control `FormerStandsIn` fails. So it takes an operator's word, and `member replace` is that word.

## A witness that gets a `chown`, or is used by `b30bd03c`

Only the ctime shows that a witness has been written over with an older one, whose proof would let an old disk vote twice. A `chown` leaves the same trace as such a write that restores the mtime.
A checksum within the file would be restored with it. `b30bd03c` does not renew the seal, and cannot be changed.

## One wrong state of three, beside a replica that needs a snapshot

Two of three are then bad at once. The other two see the same whichever of them is wrong. If either gave a snapshot, its copy would side with it, and a wrong state could outvote the right one (`TestStateInDoubtIsNotCopied`).
The row was wider than the bug. From cell version 4 a store that this run has seen confirmed is sent in spite of a doubt, and the copy settles it by replaying the log (`TestConfirmedStoreIsCopiedToSettleADoubt`).
