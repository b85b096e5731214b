# A new proxy was led to another cell of the same name, and took its clients there

## How it showed

Found by independent testing of the real programs. A proxy was given one replica, which had no master just then, or an empty disk. Another member's address had passed to another cell.
The proxy joined that cell, and its clients read and wrote there, in 6 runs of 6, and at `a02c09d` too.

## Cause

As [for clients](client-led-to-another-cell.md). The proxy learned the members' addresses from a server with no master, dialled them with no cell id, and joined the first cell that had a master.

## Fix

A learned address must lead to the cell of the server that named it. Until every given address has told it [the same id](stray-led-a-proxy-to-another-cell.md), it greets no other.

## Test

`TestNewProxyIsNotLedToAnotherCell`.

## Cost

A proxy that is given only a replica with an empty disk waits until that replica has joined its cell.

A stray [can keep a new proxy waiting](stray-keeps-a-proxy-from-its-cell.md). We keep the fix, since writes to the wrong cell are worse.
