# A tree was read in jeopardy

**Found by** the recorded check of clients' requests.

**How it showed.** `ReadTree` returned after its session's lease had run out. Its values were fresh.

**Cause.** Jeopardy does not fail a feed's call, which is to wait. But nothing made it wait if the cell answered.

**Fix.** In Go and Python, a page that comes in jeopardy is dropped, and asked for again after a backoff.

**Test.** `TestNoTreeIsReadInJeopardy`, and Python's `test_no_tree_is_read_in_jeopardy`.

**Cost.** The master makes those pages in vain.
