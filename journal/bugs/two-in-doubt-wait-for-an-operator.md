# No bug: two replicas in doubt serve nobody while the third needs a snapshot

Two of three replicas differ, and the third has no state to compare. One state is wrong, and nothing in the cell says which.
Serving either, or copying either to the third, would be a guess that may lose an acknowledged write.

P10 promises service only while a majority are well and have disks that are known to be current. Here one is wrong and one is not current, so it does not apply.
Status says what is needed, and the runbook's "A replica has halted" has the way out. `TestStateInDoubtIsNotCopied` holds the behaviour.
