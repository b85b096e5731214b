# No bug: after a reboot of every machine, the first commit can wait for a snapshot

If every machine has restarted and one intact replica is so far behind that it needs a snapshot, the new master commits nothing until that replica has it. Also, a vouch must be
given again if it came before the replica had heard of a later run of itself, or if the machine restarts again.

None of this breaks a promise. P10 serves only while a majority have disks that are known to be current, and P7 wins where the two conflict. With no proven majority an entry must be on every disk that
is not known to be lost: two of the five may be old without showing it, so the one that is behind may be among the three that are sound. A vouch is about one run, because a word that outlived a
reboot would come back with an old image. In each case status says what is needed: see `TestOperatorVouchesForACellThatWaitsForASnapshot` and `TestStatusAsksAgainForAVouchThatCameTooEarly`.
