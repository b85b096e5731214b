# `bastion vouch` timed out beside a silent address

## How it showed

Found by independent testing of the real programs.

Every machine had restarted, one replica hung, and `--cell` was out of date: the hung replica, three addresses that refused connections, and one live member.
`bastion vouch r1 r2 r3 r4` took 9 to 11 s, and ran past its default timeout in five tries of eight. That prolonged the outage.

## Cause

The command fetched a status for each name, and each fetch holds the [addresses' vote](stale-address-led-to-another-cell.md) again. Beside a silent address that takes 1 to 3 s.

## Fix

One status serves for all the names. Another is fetched only after an attempt fails, and the command then goes on from that name. So it also keeps to one cell from the first name to the last.

Commands that must watch the cell change, such as `handover`, still fetch a status at each step. With such a list `handover` took up to 7.3 s.
They have since come to [vote only once](questions-were-answered-by-another-cell.md#what-the-first-fix-missed).

## Test

`TestVouchDoesNotFetchAStatusForEachName`. With the real programs, the same command now takes 2 to 3 s in five cells of five. Without the fix it took 9 s in two, and timed out in three.

## Cost

None.
