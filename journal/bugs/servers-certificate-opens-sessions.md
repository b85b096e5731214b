# A server's certificate opened a client's session

**Found by** an independent test of the guards of `10c139ec`. At the port for frames and at ZooKeeper's, a proxy's or a replica's certificate had the rights of the client of that name.

**Cause.** Only the HTTP port looked for those roles.

**Fix.** The relay, which every port goes through, refuses them an `Open`. They may still ask for the status.

**Tests.** `TestAServerOpensNoSessionOfEitherKind`, and `TestAServersCertificateOpensNoSession` in `lab/security`.

**Cost.** A program that borrowed a server's certificate needs a client's. A session that was opened before the upgrade lasts until it ends.
