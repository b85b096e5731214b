# `FetchStatus` stayed with a server that sent everything but the status

## How it showed

Found by an independent review, after `FetchStatus` had been made to pass over other frames.

## Cause

Its limit of 2 s began again with each frame.

## Fix

The limit is for the whole reply. It then tries another server.

## Test

`TestAServerThatSendsAllButTheStatusIsLeft`.

## Cost

None.
