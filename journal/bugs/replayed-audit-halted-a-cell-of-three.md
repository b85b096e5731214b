# A replayed audit halted a cell of three

**Found by** the simulator: seed 84801870 at `f2efb034`.

**How it showed.** One replica was outvoted in an audit. Another restarted, and went wrong as it replayed the same audit. The third then held three digests, and halted the cell.

**Cause.** A later digest replaced the earlier one, so the auditor forgot that a majority had agreed with it.

**Fix.** It remembers that. From then on only a majority for another digest can stop it over that audit. The replica that went wrong is judged by the audits that follow.
Below cell version 4 nothing changes, since a majority there may be copies of one state.

**Test.** `TestReplayDoesNotUndoAnAuditThatAMajorityAgreedOn`.

**Cost.** None. If the first replica is still repeating its wrong digest, the second sees three and halts the cell. But two of three are then wrong at once.
