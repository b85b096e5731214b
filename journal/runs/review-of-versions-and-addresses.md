# An independent review of old data, versions, grace periods and addresses

Each trial ran once, on the real programs, unless it gives a count.

## Old data

Each program ran a cell of three with an ACL, a holder and a waiter, and was killed while two writers stored small files and files of 250 KB.

| written by | how it was read | acknowledged writes | missing or wrong |
|---|---|---|---|
| `ea71ce9` | its own backup, from a live cell with no locks | 40 | 0 |
| `926fc777` | `backup --data`, and a restore | 605 | 0 |
| `a02c09d` | in place, with its holder and waiter | 600 | 0 |
| `b30bd03c` | likewise | 581 | 0 |

`b30bd03c` does set a directory of `926fc777` aside as damaged, and the new release refused it even for `backup --data`. That now reads it, and reads the copy that was set aside.
It still does not open in place. Each replica would have to invent the cell's id alone, from names, and two cells with the same names would then be one.

To read the old checksums was not enough. `926fc777` went on granting locks to an evicted session, and later programs of version 1 do not.
Under the later rule a write that followed such a grant was missing from the backup, with no warning. A real log of that is now a fixture.

## Versions

- An old client kept its leadership through five handovers between releases, five rollbacks and the raise.
- A rollback that lost the race with the raise was refused by the others, kept its data, and rejoined under the new release.
- A new client wrote to an old master through a new replica, as an upgrade needs. Old images beside a new replica with an empty or version-3 disk look the same, so that is now a stated remainder.
  We argued the loss, and did not stage it. The changelog had called some such images harmless.
- A replica that restarts more than hourly does hold the version. Status says that it is waiting, but no alert does.
- By reading: a master's first entry has version 3, and it admits no request by an older rule.

## Grace periods

Nothing broke. A stopped holder had a lease of 3 s and a period of 20. All replicas were killed, restarted with `--grace 6s`, and handed over twice. Its lock moved after 24.0 s.
With 3 s and 5 s and the cell stopped, Python gave up at 8.0 s, and a job of `bastion lock` last ran at 1.8 s and its successor at 9.1. The gateway said to give up at 8 s.

## Addresses and settings

| case | result |
|---|---|
| A stray's members include all three addresses, of which two are now ours | The stray answered 2 commands of 12, and 5 under `b30bd03c`. Its own callers give that very list, so this is a remainder. |
| They include three of four | Ours, 12 of 12. |
| A twin of the same name, beside two hung members | A bare list waits. With a name, here from a server's config file, the twin won. A remainder. |
| One member, and an address that never ran | It used to work and now waits, as the changelog says. |
| `BASTION_PIN=1` beside `pin: true` | Refused as a conflict. Fixed. |

By hand, `b30bd03c` does empty a file on both forms of an empty `put`, prefer the environment to the file, ignore a second document, and refuse a newline or a last comma in a list.

## Changed tests

| test | verdict |
|---|---|
| A stray behind a load balancer, 10 ms raised to 50 and 150 | Weaker. The survey now greets again at once, and the bounds are 10 ms. |
| That test and other rows that were given a name or id | Weaker by design: the bare forms now wait, or mean whoever answers. |
| `contact_other_clock` | Four of its five cases were of safety. `contact_old_stamps` has their kind again. |
| `contact_late`, `handover_dead_holder` | Still exact. Their later times are the stated cost of ending no period early. |
| `TestAuditIsJudgedByTheVotersOfItsTime` | It still catches its mutant. |
| Those of versions 1 and 2, and of the vote's inner workings | By reading, their code is gone. |
| The upgrade test's order; the simulator's wait for a skip to be saved | By reading, as strict. The former now tests the automatic raise in place of the command. |
