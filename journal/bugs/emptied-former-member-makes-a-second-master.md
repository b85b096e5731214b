# A former member on an empty disk made a second master

**Found by** a review of the model, and then by an independent test of the real programs.

**How it showed.** One of three was replaced, and the cell grew to five with `--images-destroyed`. Two of the five were rolled back and cut off, and the former member's unit started on its wiped disk. Two masters took writes.

**Cause.** An empty disk answers as whichever member it is asked as, and that completed the old membership's quorum of every voter.

**Fix.** It counts only beside more than a bare majority, or after `bastion vouch --empty`: see [vouching](../vouching.md). Former members need not stay stopped.

**Tests.** `TestEmptiedFormerMemberHelpsNoOldDisks` and `TestRefusalNamesEveryImageIfMoreThanABareMajorityStay`, each with a mutant. `TestRandomFaultsWithAnonymousDisks` and `TestPowerCutWithAnEmptiedOrADamagedDiskOfThree` follow the advice.
The older scenarios and the simulator give the word for each empty disk as it starts, so that none passes merely because such a disk has less say. Torture gives it when status asks.

**Cost.** A power cut with one empty disk of three, or two of five, needs a person.
