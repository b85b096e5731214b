# A host name whose servers were all down counted as one server

## How it showed

Found by independent testing of [the fix for host names](one-bad-server-behind-a-host-name-ends-dial.md). One name stood for three members, and another for two revoked former members.
While the members were down, `Dial` failed at once with `ErrPermission`, where it should have waited. So did Python's `connect`.

## Cause

A client learned how many servers a name stood for only when it reached one. So it counted two servers of three, and not of five.

## Fix

The dialer reports the number even if it reaches none. When a client first learns it, it forgets any reason to give up that it had found before.

## Test

`TestAHostNameWhoseServersAreAllDownCountsForEachOfThem`. In Python, `test_a_host_name_whose_servers_are_all_down_counts_for_each_of_them`.

## Cost

A client that is rightly refused may go round its addresses once more for each name before it gives up.
