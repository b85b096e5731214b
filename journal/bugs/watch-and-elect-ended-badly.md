# `watch` gave up at a second outage, and `elect` died at a hangup

## How it showed

Found by an independent test of the clients. `bastion watch` outlasted an expiry, but exited 3 if the cell was silent for 10 s just after its next session had opened.
`bastion elect` died of SIGHUP without printing `lost`, and its address stayed for a lease.

## Cause

Each session's watchers were started under `--timeout`. Only INT and TERM were caught.

## Fix

The timeout applies to the first session alone. Commands that run until they are interrupted catch HUP too, unless it is ignored.

## Test

`TestWatchKeepsToItsTimeoutOnlyInItsFirstSession`, `TestElectResignsAtAHangup`.

## Cost

None.
