# Bugs found, and what found them

## A second guard silently replaced the first

- Symptom: `Write(path, data, IfHeld(stale), IfHeld(good))` succeeded, against P3. Two `IfGeneration` did the same.
- Cause: each option set the one field that a step has for it, so the last won.
- Found by: `TestForgedSequencer` in `lab/promises`.
- Fix: `Commit` refuses such a step with `ErrInvalid`, and says to use `OpCheck` for the second guard.
