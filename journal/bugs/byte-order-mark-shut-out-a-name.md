# A byte order mark shut out a list's first name, and two errors misled

## How it showed

Found by an independent test of adopting Bastion. A list that an editor had saved with the mark looked right, but its first principal had no rights.
Besides, `put` called a value in PEM a bad flag with no hint, and Go blamed `tls.crt` for an encrypted key.

## Cause

The mark was read as part of the name. The hint was given for only one kind of flag error. Any failure of the pair was put down to the certificate.

## Fix

From cell version 7 a line is also read without its mark. The rise reads stored lists again, at a revision of its own, so that no feed crosses it.
The name with the mark stays a member, so the rise takes no right away and no cache need be told. Both errors name their cures.

The first fix refused such a list. That left stored ones broken, and refused the import of a sound export.

## Test

`TestListWithAByteOrderMarkReadsLikeACleanOne`, `TestAStoredListLosesItsByteOrderMarkAtTheRise`, and cases in `TestCommonMistakesAreToldTheirCure` and `TestLoadSaysWhatIsWrong`.

## Cost

At the rise a principal can gain the rights that a stored list appeared to give it. If such a list guards ZooKeeper's nodes, a replica that restarts takes it to have just changed.
