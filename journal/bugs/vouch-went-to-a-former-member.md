# A true `vouch --empty` was delivered to a former member

**Found by** an independent test of the replicas.

**How it showed.** A member lost its disk beside a suspended voter, and the operator vouched for it as status asked. The word went to a removed machine of that name, which became the member.

**Cause.** The command dialled the address in a status, which during a search is that of `--members`. It also tried every unknown address of `--cell`.

**Fix.** It asks the replica that has applied the most where its log has the member, and dials only there. For a replica that is elsewhere the operator gives `NAME=ADDR`, as status advises.
If that one runs an earlier release, the command now says to upgrade it, and does not time out.

**Test.** `TestVouchForAnEmptyDiskGoesOnlyWhereItIsMeant`.

**Cost.** One more request. Through a tunnel, `--empty` needs `NAME=ADDR`.
