# The runbook, the package and the manifests harmed a cell that was set up by the manual

**Found by** independent tests of installing and running a cell, and of salvage.

Each procedure assumed that nothing else had touched the machines.

| how it showed | cause | fix | test |
|---|---|---|---|
| "Replace a replica" erased every zone and setting | `send_config` wrote six fixed keys | It changes only the cell and the members. A newcomer gets another's settings, and must be given a zone. Jobs that found a cell refuse data that they would not find. | `TestRunbookKeepsAReplicasOwnSettings` and the next two |
| A new authority locked out every client but one | It renewed one fixed name | It renews each holder that is not revoked, with its role and hosts | `TestRunbook` |
| A package's upgrade exited 0 and did nothing | The runbook's units hid the package's | The runbook replaces the package's program where that runs. The package refuses where it would be hidden. | `TestRunbookUpgradesThePackagesProgramWhereThatRuns`, `make dist-test` |
| The package failed beside a group `bastion` | `useradd --user-group` | The group is made apart | `make dist-test` |
| A salvage passed over a replaced disk, and lost a write | It chose directories by their labels, and that one's was damaged | It leaves out only those that name another cell | `TestRunbookSalvagesWhatItSetAsideOfThisCell` |
| A rollout in Kubernetes deleted a pod while another was down | Its controller heeds no disruption budget | `OnDelete`, and `bastion roll` | `make dist-test` reads the manifest. No cluster has run it. |

**Cost.** An upgrade in Kubernetes takes one more command. After the runbook's upgrade, `dpkg --verify` shows a changed program.

An independent test of these fixes found three faults in them. A quoted `cell-name` looked like another cell, so `data` was reset. A leading `---` ended up in the middle of the file.
And a certificate of one day was renewed for a year. One function now reads a machine's settings, and a renewal keeps its expiry. The same tests cover them.
