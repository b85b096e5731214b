# A byte order mark shut out a list's first name, and two errors misled

## How it showed

Found by an independent test of adopting Bastion. A list that an editor had saved with the mark looked right, but its first principal had no rights.
Besides, `put` called a value in PEM a bad flag with no hint, and Go blamed `tls.crt` for an encrypted key.

## Cause

The mark was read as part of the name. The hint was given for only one kind of flag error. Any failure of the pair was put down to the certificate.

## Fix

From cell version 7 the state refuses such a list from any client. To ignore the mark would change the meaning of stored lists at the moment of the raise,
and give rights that nobody had just granted. A mark before a comment or a blank line does no harm, and is allowed. Both errors name their cures.

## Test

`TestListIsRefusedIfAByteOrderMarkWouldShutOutItsFirstName`, and cases in `TestCommonMistakesAreToldTheirCure` and `TestLoadSaysWhatIsWrong`.

## Cost

A list that is already stored with the mark stays as it is.
