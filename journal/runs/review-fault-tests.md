# An independent review of the fault tests that changed

The work on identity changed the simulator and torture. This review asked of each change since ea71ce9 whether the test is as
strict as it was. Two were not, and have been tightened. Seeds are those of the commit that added this file, unless another is named.

## The 160 violations that disappeared

At 52cefe4, seeds 1 to 10,000 gave 160 violations. Once the simulator had its operator they gave none.

- **159 were of P7, and were the oracle's mistake.** It took every state but "unproven" for proven, and "refused" had just been added.
  With only that line corrected at 52cefe4, the same 10,000 seeds gave no violation of P7. My first guess had been the way in which that simulator emptied a disk; it played no part.
- **One, seed 9402, was a real failure to recover**, which the operator then hid by emptying the disk. It is the second fault below.

## Verdicts

| change | verdict |
|---|---|
| The operator acts on status in the calm | **Weaker; tightened.** He helped in every seed, so none showed that a cell recovers unattended. If he has made no mistake, he now waits until it has. The one exception is a disk with a former member's id, which is counted: 3 seeds in 10,000. He never vouches in the calm. |
| A cell that needs a restore is excused | **Too wide; tightened.** Any running replica could give the excuse, even a stray that waits for former members, and it also ended the check of the other cell. Now only a member with all that was revealed can give it, the other cell is still checked, and `TestSeeds` fails if more than 5% of seeds are excused. It is 2.3%. In the 50 such seeds among the first 2,000, 49 had no sound majority of the committed voters; the other is the third fault below. |
| P1 counts copies by the membership | Stricter: a removed replica's copy no longer counts. A log that is never synced, and a commit that leaves out one member, are each caught at seed 1. |
| P7 is not checked while a replica is vouched for | Sound: only a disk that has forgotten nothing is vouched for, and spoiling it ends the run. P7 was not checked while status said "refused" either, so it is now also checked for every run, whatever its disk, when a message first says that it is proven. |
| A handover during a lock-delay | It only adds a fault. A lock-delay that a new master drops is caught at seed 105, and one that is halved at seed 5. |
| "Interest removed" looks in requests | The same event in its new place. |
| Torture allows two bad disks during a change of members | Stricter, by reading. It allowed one, and every case of one is still allowed. |
| "Has no member" after a failed `member remove` counts as done | As strict, by reading. Every lull compares the cell's members with those expected, so a removal that did not happen is a violation. |
| The judge allows "busy" in a restored cell | As strict, by reading. It applies only to the restored cell's own history, which is new, and there a grant is a violation instead. |
| `TestNoFrameHasMoreRequestsThanAProxyTakes` uses Awaits | As strict. It fails when the limit on a frame's requests is taken out. |

Within 300 seeds the simulator catches five of the ten mutants of the rule "rejoin". At 52cefe4, with its oracle corrected, it caught two of those five and no other.
After the tightening, seeds 1 to 10,000 are clean.

## Faults in the product, not mended here

None of them gives a wrong answer.

1. **A master that restarts quickly is taken for a copy.** If it campaigns while a follower is still loyal to its previous run, both log that "its data directory
   has been copied", and its status can say "refused" until it hears a master. Seeds 94, 99 and 110 show the warning after a plain crash. This set off the violations of P7 that I traced.
2. **An empty disk can take the id of a removed member of its name**, from a late message that was meant for that member. It is then refused until
   an operator empties it again, as status tells him to. Seed 8700 ends with such an id. The simulator's messages can outlast a connection, so this should be rarer on real machines.
3. **A pending change of members can leave a sound majority without a master for good.** In seed 437 two of three voters are sound and both hold an uncommitted
   removal of one of them, and the third is wiped. Status asks for a restore. P13's assumption excludes this only if a membership that was never committed counts.
