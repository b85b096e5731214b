# A stray with no master led a new proxy to another cell

## How it showed

Found by [independent testing](../runs/testing-proxy-and-fence-fixes.md) of the real programs. A proxy was given three members, of which one was up, and a replica of another cell that was cut off from its peers.
It joined the other cell in 4 runs of 4, and a confirmed write went there.

## Cause

`22d7cf28`, an attempt to mend [a wait](stray-keeps-a-proxy-from-its-cell.md), sought the members of the cell that most answers led to. One answer from each is a tie, in which it sought both, and joined the first that had a master.

## Fix

The proxy greets an address that it was not given only once every given address has answered with the same id. So if even one of them is its own cell's, no server without a master can lead it elsewhere, in whatever order they answer.

[Later testing](../runs/testing-clients-847fe01.md) found the same fault when one host name stood for all four servers, since only the latest answer at each given address was kept.
Now every server behind a name must have answered, and an address that has ever led to two cells stays in doubt. A load balancer that has so far led only to the stray cannot be told from the stray itself.

We rejected two weaker rules. To count silent addresses for the cell that names them trusts the stray's list, which may be old, if the stray answers first. A majority of the given addresses lets two strays outvote a member.

## Test

`TestNoServerWithoutAMasterLeadsANewProxyToAnotherCell`, `TestWhichCellANewProxyJoins`, `TestNewProxyLooksBeyondAHostNameOnlyIfAllItsServersAgree` and `TestNewProxyPresumesNoCellIfItsAddressesLeadToSeveral`.

## Cost

The wait is a known issue again, and is wider. While any given address is silent, has an empty disk or is a stray's, a new proxy waits until a given server has a master, even if other members have one.
That needs no stray: a proxy that is given a dead member and one that is cut off waits too (`TestKnownIssueNewProxyWaitsBesideADeadMemberAndOneThatIsCutOff`). A proxy that is given every member loses nothing.

A given server that has a master was still believed at once, whichever cell it was of. That was [mended later](stale-address-led-to-another-cell.md).
