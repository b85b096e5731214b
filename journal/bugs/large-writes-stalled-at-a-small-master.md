# Large writes stalled for seconds at a small master

## How it showed

In independent testing of the real programs, with replicas of 512 MiB and no fault, 100 clients of one principal each kept 16 writes of 255 KiB in flight for 9 s, with deadlines of 20 s.
Once the other principals had stopped calling, most seconds saw no write succeed. Of 2,204 writes, 756 ended as unknown. With replicas of 1 GiB all succeeded.

## Cause

A proxy holds back a principal's large changes while the master refuses them, for four times as long as they take at 16 MiB a second. When that time was up and the principal was alone,
the proxy released all that it held, and marked them so that nothing could hold them again.

Such a master has a log of 128 MiB, and accepts about 20 MiB of large writes between two audits. A trace showed the proxy send 42 MiB at once. The master refused half, so the principal
owed another 5 s, in which nothing was sent though the master soon had room. Then all of it happened again. A larger proxy holds more, so the pause could be longer, and a small or slow disk could cause it as well.

## Fix

A change that is released without being charged is not marked. So the master's first refusals stop the rest, and the principal owes only for the few batches that were on their way.

## Test

`TestRefusalsStopLargeChangesThatWereReleasedTogether` in `core/relay`.

The first case was run again on three cores. Before the fix 959 of 2,182 writes succeeded, with pauses of 4 s. After it all 2,231 did, and no second had fewer than 64.
Since [a later fix](change-that-found-no-room-was-never-shed.md), a fifth to a third of that burst is shed with `ErrOverloaded`.

## Cost

None that we saw. The master still takes only some 20 to 40 MiB a second at that size.
