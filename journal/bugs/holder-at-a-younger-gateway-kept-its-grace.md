# A dead holder that had moved to a younger gateway kept its lock for a grace period

## How it showed

[Independent testing](../runs/testing-clients-847fe01.md) of the real programs found it. A JSON caller with a lease of 3 s lost its gateway, was renewed through another for 12 s, and died. Its lock moved after 36 s.

## Cause

A session [keeps its grace period](old-keepalive-ends-a-grace-period.md) until new KeepAlives have come through one proxy for a whole lease. The master took as new only a stamp above all that it had heard.
A gateway stamps with the age of its process, so none of a younger one's counted.

## Fix

A KeepAlive also counts as new if it was stamped a whole lease after the first that came through the present proxy. Both stamps are then from one clock. The rule still needs a whole lease of the master's own time,
which is what the model relies on, since that does not compare stamps at all. The lock in that case now moves after 2.5 s.

At first that held for every KeepAlive, and [let a client's old ones end a grace period](overtaken-keepalives-ended-a-grace-period.md). It now holds only for a gateway's.

## Test

The script `contact_other_clock`. Its later cases, and mutants, show that a slow backlog of old KeepAlives still ends no grace period.

## Cost

None.
