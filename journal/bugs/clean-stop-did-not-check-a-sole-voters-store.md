# A clean stop of a cell of one did not check its store

## How it showed

Found by an independent test of the checks of the store. A bit flipped in the manifest, SIGTERM gave exit status 0, and the next start set the data aside. No salvage could use it.

## Cause

A sole voter checked its log and labels as it stopped, but its store only about once a minute.

## Fix

It checks the store too, whatever has stopped it, and rebuilds it if it is damaged.

## Test

`TestCellOfOneOutlivesARebuildThatFailsOrComesAtAStop` fails without it.

## Cost

A cell of one reads its whole store before it exits.

## Later

A last check that could not read [counted as passed](last-check-that-could-not-read-counted-as-passed.md).
