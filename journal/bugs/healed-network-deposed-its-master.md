# The end of a fault of the whole network deposed a sound master

## How it showed

In an independent review, every link dropped large packets for 1.5 s or more. The master rightly stayed, but handed over as soon as the fault had ended.

## Cause

Probes that are lost are sent ever more seldom. The other followers answered a new one while the master had yet to be asked again, so it seemed to be the only one at fault.

## Fix

When probes reach a majority again after they had timed out, the follower probes the master at once, and makes no complaint for 2.5 s.

## Test

`TestEndOfAFaultOfTheWholeNetworkDeposesNobody`. `TestMasterWhoseFaultOutlastsTheNetworksHandsOver` holds the other side.

## Cost

A master that is still at fault when the others recover goes 2.5 s later.
