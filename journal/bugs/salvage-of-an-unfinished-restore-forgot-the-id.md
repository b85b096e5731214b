# A salvage of an unfinished restore forgot the cell's id

**Found by** an independent test of the operator's tools.

**How it showed.** A restored cell never formed, and was salvaged as the runbook says. The result refused every client that had the cell's id. Old replicas that returned did not halt, and served those clients an old value.

**Cause.** `Lineage` gave nothing for a cell whose founders had not met, though its position has its ancestors.

**Fix.** It gives those.

**Test.** `TestSalvageOfARestoreThatNeverFormedKeepsItsAncestors`.
