# The simulated operator waited for a stray that was in no cell

**Found by** a sweep of the simulator: seed 31673 did not recover.

**How it showed.** A restored cell served, and its status said "r1 does not answer". That address led to a newly initialised directory of the other cell.

**Cause.** The simulator's own. Its operator leaves a stray to show itself, by a refusal. But this one was in no cell yet, and ran among the other cell's machines, so it called on none of this cell's replicas.
A first guess, that `hears` kept the cell's messages from it, was wrong.

**Fix.** The operator takes the address back, as he already did from an empty disk of the other cell. The check of recovery is unchanged.

**Test.** `bastion-lab sim --seeds 31673`, at this commit. It is not in CI, since a seed names another run after most changes.
