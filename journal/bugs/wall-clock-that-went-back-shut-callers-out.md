# A master whose wall clock went back shut out proxies and operators

## How it showed

Independent testing of the real programs found it. In TLS, a master's clock was put back two hours. It stayed master, but refused every new connection with a recent certificate. A restarted proxy never linked again, its client lost a lock, and `bastion handover` was refused too.

## Cause

Certificates are dated an hour before their issue, and that date was held against the local wall clock.

## Fix

Dates are judged by a time that does not go back while the process runs: the later of the wall clock, and its reading at the start plus the time since.

A first fix judged a certificate as of its own date if that was later than the clock. It passed its test and failed the original case, because Go's TLS server checks a caller's dates before we see them. It would also have let a server start with a clock that is far behind, and then refuse callers.

Three cases stay open. A server that starts with a clock over an hour behind, and whose own certificate is older still, refuses certificates that were issued since. A machine whose clock jumps past the certificates' end trusts nobody. It cannot tell that from a clock that has been put right, after which expired certificates must be refused; to count only by the monotonic clock would let a process that started with a slow clock accept them for good. And the Python client leaves dates to OpenSSL, which can skip the check of the start only together with that of the end.

## Test

`TestWallClockThatHasGoneBackRefusesNobody`. `TestWallClockThatJumpsPastTheCertificatesEndKeepsItsConnections` is expected to fail.

## Cost

A process that started with its clock ahead takes certificates to end that much sooner, until it is restarted.
