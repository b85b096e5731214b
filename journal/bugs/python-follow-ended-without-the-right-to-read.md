# Python's loops ended when the right to read was lost

**Found by** a reading of the manual against the docstrings.

**How it showed.** `follow.file`, `follow.children`, `election.follow` and `election.observe` raised `PermissionDenied`. Go's go on, and the manual says that Python's recover as those do.

**Cause.** Only a quota's refusal was taken for one that may pass.

**Fix.** They yield the error, and try again at each renewal. An election's loops yield no errors, so they yield `None` and log a warning.

**Test.** `test_loops_outlast_a_time_without_the_right_to_read`.

**Cost.** A program that relied on the exception must now look for the error itself. The changelog says so.
