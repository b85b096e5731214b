# The runbook emptied disks that the cell needed, and a quota of 0 lifted the limit

**Found by** an independent trial of release 0.8 as an operator.

| how it showed | cause | fix | test |
|---|---|---|---|
| With three disks of five full, the runbook said to replace them. `replace_disk` succeeded three times, freed nothing, and left a cell that needed a salvage. With two replicas down it stopped the cell. | The job never asked the cell. | `may_empty` reads status first. It refuses a full disk, a replica that the cell cannot spare, and a cell with no master unless the operator says `--doubted`. The row now says to move the directory. | `TestRunbook`, "Replace a disk" |
| `quota set batch --writes 0` removed the limit, in silence. | Zero means "none" in the API, and the command could not tell it from a flag that was left out. | A typed zero is refused, with the way to lower or lift a limit. Stored zeros keep their meaning. | `testdata/access.txt` |
| "Add a proxy" left it in no zone. | The job ignored `ZONE`. | It passes it. | `TestRunbook`, "Add a proxy" |
| "Replace a replica" never corrected the survivors' members while a proxy was dead. | Two steps were joined with `&&`. | Both are tried, and the job fails if either did. | None of its own |
