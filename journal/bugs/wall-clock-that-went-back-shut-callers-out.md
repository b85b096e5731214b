# A master whose wall clock went back shut out proxies and operators

## How it showed

Independent testing of the real programs found it. In TLS, a master's clock was put back two hours. It stayed master, but refused every new connection with a recent certificate. A restarted proxy never linked again, its client lost a lock, and `bastion handover` was refused too.

## Cause

Certificates were dated an hour before their issue, and that date is held against the local wall clock.

## Fix

Certificates and authorities are now good from 1970. The date of issue, from which the warning near their end is reckoned, is in the subject.

Two earlier fixes failed:
- To judge a certificate as of its own date passed its test and failed the original case, because Go's TLS server checks a caller's dates before we see them.
- To judge dates by a time that never goes back within a process passed that case. But independent testing started a replica with its clock ten days ahead, and it then refused certificates near their end for good.

Two cases stay open. Certificates and authorities from an earlier release keep their dates until they are replaced. And a machine whose clock jumps past the certificates' end trusts nobody. It cannot tell that from a clock that has been put right, after which expired certificates must be refused.

## Test

`TestWallClockThatHasGoneBackRefusesNobody`, and `TestNewCertificateIsNotNearItsEnd` for the warning. `TestWallClockThatHasGoneBackRefusesNoCertificateOfAnEarlierRelease` and `TestWallClockThatJumpsPastTheCertificatesEndKeepsItsConnections` are expected to fail.

## Cost

A server of the previous release that is given such a certificate warns daily that it is near its end.
