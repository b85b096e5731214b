# Trouble with an optional port kept a server from starting

Found by an independent test of the ports (N68). The certificate of `--zookeeper-plain-as` was removed, which closes that port. Each replica that then crashed exited at its next start, and after two a cell of three served nobody.

**Cause.** The start read that file by stricter rules than the running server did. It was as strict with an authority that had been dropped, and with an `--http` or ZooKeeper address that another process had taken.

**Fix.** Only the check that runs twice a second reads the certificate, so a start and a running server cannot differ. The principal is fixed by the first good one.
An optional port that cannot be listened at is logged and tried again, and no error of `accept` ends it (`cmd/bastion/optionalport.go`). A name that resolves only later is still kept to loopback in the clear.
Flags that could never work, such as one address for two ports, are refused as before.

**Tests.** `TestPortInTheClearOpensOnceItHasACertificate`, `TestOptionalPortsThatAreTakenOpenOnceTheyAreFree`.
Four cases of `TestUnsafeZooKeeperInTheClearIsRefused` and one of `servers.txt` expected the exit. They now expect the same message in the log, and a closed port.

**Cost.** A mistyped path or address no longer stops the start. It shows in the log, and as a probe that fails.
