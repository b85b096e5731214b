# An upgrade refused a replica of a cell that had just been raised to version 3

## How it showed

Found by an independent test of the operator's tools. A replica crashed soon after the raise, and was started with the new release. It refused its peers for good, and said to raise the cell to 3.

## Cause

It went by its store's version. The raise was only in its log, and it could learn that this was committed only from the peers that it refused.

## Fix

Below version 3 it goes by the log's version too. An earlier release proposes such an entry only at an operator's word.

## Test

A case in `TestOldPeersAreHeardOnlyAtVersionThree`.

## Cost

Such a replica decodes its log once more as it starts.
