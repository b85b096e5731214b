# `Redial` forgot the proxies, so `Lead` never campaigned again

## How it showed

Independent testing of the real programs found it. A candidate could reach only proxies. The one that it was given died, and it went on leading through another. When its session later expired, `election.Lead` waited for good, and the election had no leader.

## Cause

`Redial` kept the replicas that the client had learned of, but not the proxies.

## Fix

The new session starts with all the addresses that the old one knew, as in the Python client.

## Test

`TestRedialTriesTheProxiesThatTheClientKnew`.

## Cost

None.
