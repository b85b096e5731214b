# Forgotten interests kept their memory

## How it showed

Found by an independent review.

600 sessions each showed 8,192 interests and forgot them. They held 167 MiB at every replica, and weighed 0.2 MiB.

## Cause

A session's list and index of interests never shrank. Nor did its set of ephemeral files, a topic's list of sessions, or a principal's.

## Fix

Each is copied to a smaller one once it is under half full. A session's interests after its first 32 weigh 64 bytes, for the index and the spare room.

## Test

`TestWeightsCoverWhatIsHeld` compares the heap with the weight for every kind of session state. `TestATopicGivesBackTheRoomOfThoseWhoLeft` has the lists of sessions.

## Cost

A removal now and then copies a list or a map, at a constant cost on average.
