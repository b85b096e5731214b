# Six results were not the real ones

## How it showed

Found by an independent review.

1. An `Acquire` whose context ended said that it had had no effect. Its claim was granted later, and the next claimant waited out its lock-delay.
2. A `PUT` that created a file answered 204, if the file was deleted between its look and its write. Only 739 of 1,805 creations got 201.
3. `put --json` made its change and exited 2, bad usage, when its output could not be written.
4. `acl set` took a directory in `/acl` for a list if the caller could not read it, and so shut everybody out.
5. `bastion help nonsense` exited 0.
6. DNS answered for the election at `/svc/_a/_b` with the leader of `/svc`.

## Cause

1. The withdrawal of a claim is only started when `Acquire` returns, and a client that is cut off cannot finish it.
2. A `PUT` guarded the absence of a file, but not its presence.
3. An error of no known kind is blamed on the input.
4. The refusal of a read said only that the node existed.
5. Cobra reports success for an unknown topic.
6. Any two leading labels that began with an underscore were taken for a service's.

## Fix

1. If the claim was sent, or the file may have been created, the error is `ErrUnknownOutcome` as well as `ErrUnavailable`. It stays the latter because callers test for that. Python raises an error of both kinds.
2. The write is guarded by the file's instance, and the server looks again if that has gone.
3. A command whose result cannot be printed exits 3, and says that its change was made.
4. The refusal of a read now says whether the node is a directory, and gives its instance to a caller that may write it (`Reply.unreadable`). The latter lets fix 2 work without the right to read.
   A first version put these in `Error`, but that message is also part of log entries.
5. It exits 2.
6. A directory of that very name wins, and a service's second label must be `_tcp` or `_udp`.

## Test

`TestAnAcquireThatGivesUpSaysWhetherItsClaimWasSent` in the root package, and `test_client.py`; `TestAPutThatCreatesAFileSaysSo` in `internal/front/web`;
the script `results` in `cmd/bastion`; `TestADirectoryIsNotMistakenForAService` in `internal/front/dns`.

## Cost

`Reply` has a new field. Through a master or a proxy that lacks it, cases 2 and 4 remain for a caller that may not read the node. Anybody with a certificate
can learn whether a path is a directory. DNS no longer takes other protocols than TCP and UDP in a service's name.
