# An import spent the room that it had made on another's file

**Found by** an independent test of [the fix for a quota's check](import-checked-only-its-net-bytes.md), which caused it.

**How it showed.** A tenant was at its 1,000 bytes. Its export shrank another's file to 600, emptied its own, and added 600. It was refused, though the release imports it.

**Cause.** Another's file that shrinks moves to the writer's account if there is room. The importer's own files now shrank first, so there was, and none was left for the new file.

**Fix.** Under a quota of bytes, the files of others shrink after all other nodes but the lists of principals. They need no room.

**Test.** `TestAShrunkenFileOfAnothersDoesNotTakeTheRoomThatAnImportMade`.

**Cost.** None is known. Lists must still come last, so by reasoning such a file can take the room of a list that grows. That import is refused before its first write.
