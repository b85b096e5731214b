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

## Review

Another independent review found that this delay came on top of the pause of up to 4 s between lost probes, so such a master stayed for 6.5 s (P10).
A follower that has left two probes unanswered is now probed at least every 2 s, and the master goes within 4.6 s. Waits on narrow links are the same as before.
The test is `TestMasterWhoseFaultOutlastsTheNetworksGoesInTimeWheneverThatEnds`. All of this was measured in the consensus tests' cell, which does not model TCP's own retries.
