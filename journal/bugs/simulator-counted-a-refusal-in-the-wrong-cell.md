# The simulator counted a refusal in the wrong cell

## How it showed

At `0a145a44`, seed 9611791 broke P8: a client was told that a change had failed, though it had been sent. This was a fault of the simulator, and not of Bastion.

## Cause

The change was sent once, and a full proxy dropped it and said so. Its caller then gave up, and was rightly told that it had had no effect.
The oracle counts each sending in the ledger of the client's cell, and takes off each one that a proxy drops. But the simulator had led this client to a proxy from the other cell's machines, which had joined the client's cell, and that took it off in the other ledger.

## Fix

A dropped sending is taken off in the client's ledger. The rule is unchanged, and so is everything in a seed with one cell. An independent review found the oracle as strict as before.

## Test

The seed is in `TestSeedsThatHaveFailed`, and fails without the fix.

## Cost

None.
