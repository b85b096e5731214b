# Python dialled only the old address of a name that had moved

## How it showed

Found by independent testing of the real programs. A name was changed to lead to another proxy, and then the first one's machine vanished. The name server took 80 ms.
A write waited for over 6 s, and a holder with a lease of 3 s went into jeopardy. Before [an earlier fix](host-names-held-clients-up.md) it had waited for 0.1 s.

## Cause

That fix falls back on a name's previous answer after 50 ms. The dial then stayed with the old address until its timeout, though the new answer had come.

## Fix

A dial looks for new addresses of its host every 300 ms, and tries those next.

## Test

`test_a_slow_answer_joins_the_dial_of_an_old_address_that_is_silent`.

## Cost

In this case a dial takes up to 0.3 s longer than its look-up.
