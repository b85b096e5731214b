# Modelling caches, watches and busy names

The model is [model/cache.pml](../../model/cache.pml), and [model/README.md](../../model/README.md) has its invariants, bounds and state counts.
It was written from the code, when the rule for busy names (C9) was added. It found no hole in the rules.

It did contradict a comment, which said that a name may be kept out of caches whenever no change to it is on its way. A name that became busy at
such a moment would still be in caches, and its next change would invalidate nothing (`BREAK=BusyAnyTime`). The code never did that, and the comment is corrected.

## Keeping it small

A version is only *current* or *old*, so the model counts neither changes nor failovers, and a search covers runs of any length. Two old versions
may differ, so the one step that compares them may go either way.

The first draft gave the master a bit for "other clients have yet to acknowledge". It added nothing, since a change may be delayed at will, and was removed.
A depth-first search of that draft was 4.4 million steps deep after 40 s. Breadth first, the quick searches end within 34 steps, and counterexamples are the shortest.

Everything at once takes 82 million states, 11 GB and 16 minutes for one client, so the quick searches each leave out some features. Together with the 35 broken runs they take
14 s on four cores of a shared 32-core machine, and 51 s of CPU. We did not try two clients with every feature: without revalidation, churn or declared waits they already take 38 million states.
