# A full disk kept the new holder out, and let the former one in

## How it showed

Found by an independent review.

A `Durable` guard on a full disk refused all of a new holder's requests, even those that would have made room, and went on serving the former holder.

## Cause

Each save of the marks made a new file. If that failed, the guard forgot that it had seen a successor.

## Fix

The guard keeps the file that it replaced, and writes the next marks over it. It reserves both files when it opens. It also raises the marks in
memory before it saves them, so a failed save refuses both holders.

## Test

`TestSuccessorsAreAdmittedOnAFullDisk`, which needs permission to mount, and `TestMarksAreOnDiskBeforeTheWriteBegins` in `fence`.

## Cost

One more small file, and two saves when a directory is first opened. The format is the same. A file system that copies on write, or has no hard links, may still
refuse the save; nobody is served then until there is room.
