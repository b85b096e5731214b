# A padded number was refused at the cap, though it was no larger

Found by reading the manual, which had been given this exception. Over the cap on memory, a file of over 256 bytes could not be overwritten with a number that was padded to between 33 and 256.

**Cause.** Contents that shrink over the cap stay on disk. But an `ADD` cannot wait for the disk, so short counters were let into memory, uncharged. To let long ones in would take a cell to 2.4 times its cap.
An independent test had found that on disk they were "not a counter", and so they were refused.

**Fix** (`state/freeing.go`). Every such counter's contents stay on disk, and its node keeps the value. A node has no spare byte, so that is in `listing`, which in an ordinary file only repeats the ACL's generation. The limit of 32 bytes is gone.

**Test.** `TestCounterThatShrinksOverTheCapStaysOutOfMemoryAndCounts`. It replaces the lines of an earlier test that expected the refusal.

**Cost.** Such a node's item has its extras, up to 48 bytes that are not charged. Each `ADD` to it writes a record of contents while the cell is over its cap. Records of version 9 gain a field.
