# What a vouch can do, and whom an empty disk speaks for

## The problem

Two losses that the model had found were closed by asking more of the operator. Independent tests then showed both on the real programs:
[a vouch for a suspended voter](bugs/vouch-for-a-suspended-voter-loses-a-write.md), and [a former member on an empty disk](bugs/emptied-former-member-makes-a-second-master.md).
In each, the replicas that go wrong see exactly what they would after an ordinary power cut. So no rule can keep every kind of unattended restart as well.

## A suspended voter

C is suspended, B goes down, and A and C commit on a vouch. B and an old disk of A's later elect, on a log that excuses C.

| option | what happened |
|---|---|
| The vouch durably retires B. | Not built. The record would be on A, which is rolled back, and on C, which is not asked. |
| Reboots beside a suspended voter need a vouch. | That gives up what suspension is for. |
| C counts only if B is heard, even on an empty disk. | Loses a commit: B is proven by an admission from before C's return, and is then a sound disk that excuses C. Control: `LostProvenBeforeReturn`. |
| And B is admitted again after the return. | Loses a commit: that admission is overwritten, and B's first disk speaks again. Control: `ReturnCommitsAlone`. |
| **And both are in one commit.** | Holds. B is an ordinary bad disk until it has the return. |

One wording had to be widened. If B's first process runs all along beside the empty one, B is a copied member, and is bad until it has reached the terms in which the copy *answered*, and not only voted. Otherwise a term has two masters.
The control `EmptyCopyIgnored` shows that. It takes both a vouch and a suspension, so the model and the guarantees now ask for it only then, where `10c139ec` asked that B's disk never return at all.
No rule can do without it: the empty copy leaves no trace, and once A is rolled back, A and B see an ordinary power cut.
The control `VouchOutlivesSuspension` keeps a voter sure if its vouch came before its suspension.

## An empty disk

| option | what happened |
|---|---|
| Keep a proof of membership off the disk. | Not built. A member that was dead when it was removed keeps its proof. |
| Refuse such changes outright. | It would block the replacement of two dead voters for nine days. |
| The refusal always names every member's images. | That is again asking more of the operator. |
| An empty disk never counts without a vouch. | Simple, but a power cut that costs one disk of five would need a person. |
| It counts beside three voters that have data. | Wrong, by reasoning: two old disks and a voter that was suspended are three, in a cell that stayed at five. |
| It counts beside more than a bare majority. | Loses a commit if that many of a past stay, though too few are unsuspended to overlap. Control: `WordCoversSpareVoter`. |
| **And in just that case the refusal names every member's images,** as it did when all stay. | Holds. |

Nobody need give that wider word: the same refusal says to start the suspended voter, and the growth then needs none.

`vouch --empty` is a word of its own. A plain vouch for the others would do too, but says that their disks are current, which the cell can find out for itself.
At first a plain `vouch` of an empty replica meant this. But a disk may be replaced between the status and the command, and the weak word would then be taken for the strong.

A directory that has set a cell's state aside counts as [the member whose id its label states](bugs/damaged-disk-answered-as-a-former-member.md), so damage needs no person unless it is to the directory's label. The word about former members' disks covers it.

## What an independent test of the first version found

| find | now | test |
|---|---|---|
| A bad byte on a former member's empty disk made it count, since anything that was set aside did. | Only a copy whose label has reached a cell's version counts. | `TestOnlyADirectoryThatHadJoinedHasQuarantinedState` |
| A former member that ran `10c139ec` counted, since it never said that it was empty. | A lost replica must say that it is *not* anonymous. | `TestLostReplicaOfAnEarlierReleaseIsAnonymous` |
| A lost voter whose new machine had another address could not be heard, so no vouch helped. | It is sought where `--members` has it. | `TestVoterThatTheCellCannotDoWithoutIsSoughtAtItsListedAddress` |

## What the wider searches found

Two more losses, which need no vouch, and were in `10c139ec`: see [the bug](bugs/suspended-voters-return-could-be-forgotten.md).

## Costs

- When too few replicas are proven, as after a power cut, an empty disk beside a bare majority needs `vouch --empty`: one of three, two of five, or one of five beside a suspended voter.
- A cell that needs a suspended voter waits until each missing voter answers, so a lost machine must first be replaced by an empty one.
- A candidate that runs an earlier release [gets no answer from an empty disk](bugs/earlier-release-counted-an-empty-disk.md) without a vouch. A lost replica of such a release is always anonymous, and must be upgraded to take `vouch --empty`.
