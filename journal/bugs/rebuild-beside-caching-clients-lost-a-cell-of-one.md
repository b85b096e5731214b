# A cell of one with caching clients could not rebuild its store, and lost everything

## How it showed

Found by an independent test of [our own fix](check-of-the-store-needed-a-second-state.md), which was never released. One bit flipped in the manifest while clients came, read and went.
Three times of three the replica logged `cannot write a new store`, set its data aside and exited. No salvage could use that data.

## Cause

That fix made the export take its records a few at a time, by the means that saves use. Its first take also had whatever was still unsaved, including pages of the old interest log.
The fresh log is numbered from 0, so those pages stayed beside it, and the new store failed its check. The one test of exports never filled a page.

## Fix

`State.Export` first drops the unsaved changes. All that it writes then comes from its walk of the state.

## Test

`TestExportIsTheSameWhateverIsUnsaved` rebuilds at random moments, at every cell version, amid saves and with unsaved changes of every kind.
The export must equal, byte for byte, one with nothing unsaved, and a replica that runs on from it must agree with one that never stopped. It fails without the fix.

## Cost

None.
