# A master whose link dropped large packets stayed for five seconds

## How it showed

The recorded check found it, once, in seed 120022. As a split healed, a replica whose link dropped packets over 1,400 bytes was elected. It stepped down after 5.0 s, and 25 calls waited for up to 5.9 s. Nothing was lost.

## Cause

Not established. The same faults in the consensus package's simulated cell, with 102 timings, kept that replica in office for at most 3.3 s after the split healed. It does stay for 5 s there if it also reports that it is busy, since a busy master does not resign for failed probes. The check's machine was full, so we suspect that, but the logs do not show it.

## Fix

**This is open,** and no fix has been tried. One must not let a flood depose a master.

## Test

`TestKnownIssueBusyMasterWithAWrongMTUStays` is expected to fail. It shows the suspected cause.

## Cost

None.
