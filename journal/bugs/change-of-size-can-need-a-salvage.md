# A change of size can need a salvage: not mended

An independent review listed it (K110): a minority of five voters lose their disks while the cell changes to or from three, and it stops.
`TestKnownIssueGrowthThatLosesTwoOldDisksBeforeItIsDurableNeedsASalvage` reproduces it. Nothing was changed, for this reason.

The two disks are a majority of the three. A moment before a growth, or a moment after a shrinking, the same loss stops the cell by design. So the question is only when the cell begins to count as five.
That cannot be before some survivor durably knows that the change is committed. Until then the survivors see just what they would if the two had withdrawn the change, and committed writes by themselves.
To go on would lose those in silence.

| proposal | why not |
|---|---|
| Flush the change on both sides before the old voters leave. | The change is flushed as soon as it is applied, and the command succeeds only after that. A further step would have the same window before its own flush. |
| Sync the commit index in the log, which is quicker than a flush. | It would shorten the window, and not close it. It was not built. |

The simulator excuses such a cell only if a member that has all that was revealed says why it waits. So a salvage of that member loses nothing that a client saw.
