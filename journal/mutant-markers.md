# Mutants that survive a redesign

Each of 306 mutants named a file and exact text in it, and `docs/guarantees.md` had to list its test. Moving or rewording a guarded line failed `make test`, and the master is about to be cut up.

| option | verdict |
|---|---|
| Hooks in the product, behind a build tag | Every rule would gain a branch that turns it off. |
| The whole mutation in a comment beside the line | It moves and is edited with the code, but puts 300 wrong versions of the rules where a reader looks for the right ones. |
| A name in a comment, and the mutation in the table | Chosen. |

A mutation finds its marker in any file. Of 320, counting those of the liveness check, 85 skip a statement or decide a condition, and no longer depend on its text.
The other 235 still replace a piece of the marked line: they survive moves and edits elsewhere, but not a rename within that piece. The Python client's mutants still name files.
