# Four of the runbook's jobs failed, or undid a setting

**Found by** an independent test of the operator's tools. It repeated the first, saw the second once, and found the others by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| Below cell version 7, a replacement that was typed again left the old member unrevoked | `member replace` has no record there, and refuses a repeat | The job goes on if the new one votes, and the master confirms that the old one has gone | `TestReplacementIsFinishedThoughTheCellHasNoRecordOfIt` |
| A restore on new machines failed at the proxies | Nothing changed their `cell:` | They get the new addresses, and keep an id, host names and tunnels | `TestRestoreLeadsTheProxiesToTheNewCell` |
| An upgrade erased `BASTION_RAISE_AFTER=never` from a unit | It overwrote the unit | Added `Environment` lines are kept | `TestUpgradeKeepsTheEnvironmentOfAUnit` |
| "Replace a disk" refilled a linked directory on the root disk, and left a replica with a mounted one stopped | It renamed whatever had the name | It follows the link. At a mount point, where only the operator can change the disk, it says so before it stops anything | `TestReplacedDiskStaysWhereItsLinkLeads`, `TestReplacingAMountedDiskStopsNothing` |

**Cost.** None.
