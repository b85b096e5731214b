# No bug: a command that is given a stray replica's address may print that replica's status

`bastion status` prints what the first server that answers knows, and needs no master, so that it works when the cell does not. If that server is a replica that was removed, or belongs to another cell,
the report is that replica's: it has no master, and its line says that it is refused or is not a member.

That is true of the address that was given, and is the only way to ask a stray why it is not serving. No promise covers it. Every command that changes or reads the cell goes to a master, which a removed replica cannot be or name falsely:
a master answers an operator only under its lease. An independent review put a removed replica first in the list of addresses, and got its status in none of 20 tries.
