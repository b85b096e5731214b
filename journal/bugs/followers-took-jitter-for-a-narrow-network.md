# Followers took jitter for a narrow network

## How it showed

Found by independent testing of the real programs. Five replicas had a delay of 2 to 17 ms each way, and their links were narrow for 10 s. Half a minute after that had ended,
the master stopped receiving jumbo frames. It stayed master, and a write of 4 KB waited for over 30 s. Before [the fix for the narrowest links](probes-filled-the-narrowest-links.md) it had waited for 1.5 s.

## Cause

On a network that is narrow all over, followers send only tiny probes, which pass such a fault. They went back to larger ones once the last probes to a majority were each within 4 ms of the quickest of 64 pings.
With jitter that is rare.

## Fix

A tiny probe is compared with the median ping. Half of the probes on a wide network are as quick as that.
A queue raises the median too, so it counts for at most 16 ms more than the quickest ping. A tiny probe adds more than that on a link of 1 Mbit/s.

## Test

`TestFollowersFindThatANetworkWithJitterHasWidened`.

## Cost

On busy links of 1 to 3 Mbit/s, followers may try larger probes about twice a minute. With a jitter of over 30 ms each way they still take longer to find that a network has widened.
