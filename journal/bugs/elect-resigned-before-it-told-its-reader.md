# `elect` resigned before it told its reader

## How it showed

Found by an independent test of the commands. After SIGTERM, with answers to it lost, two readers' last line was `leading` for a second.

## Cause

It closed its session first. Its reader learned of that only from the end of the pipe.

## Fix

It prints `lost` before it closes the session. Closing its output would not do, since a wrapper may hold the same pipe.

## Test

`TestElectTellsItsReaderBeforeAnotherLeads`.

## Cost

One more line of output. The exit status is still 0.
