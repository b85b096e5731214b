# An import that was interrupted at its last step was run again, and served items twice

**Found by** an independent test of the operator's tools.

**How it showed.** The link stalled as the import deleted its note, and ^C ended it without a word. The manual said to run it again.

**Cause.** "Do not import again" was said only after an error. Once the note has gone, the cell looks as it does after any finished import.

**Fix.** The command says so before it sends that deletion. To catch signals instead would have missed a kill, and to keep the note would leave a stray file in every queue.

**Test.** `TestImportSaysThatItIsWholeBeforeItDeletesItsNote`.

**Cost.** One line on standard error for an import with sequential files. A script that repeats an import must look for it, since the exit status of a killed command says nothing.
