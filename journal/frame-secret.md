# A secret in the log's frames, and a quarantine that keeps everything

## The problem

An independent review overwrote one file for five seconds with bytes laid out as the heads of the log's frames. After a clean
restart all five replicas set their intact data aside.

Recovery has to tell a torn last write from damage. It does so by searching beyond the last good frame for a frame that says
that more had been synced. That search passes over bytes that clients chose: segment files are reused without being cleared, and a
torn frame may keep its payload and lose its head. Everything in a head could be computed by anybody.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

| | against it |
|---|---|
| Zero a segment before it is reused | It doubles the bytes written, which [cost a p99 of 395 ms](storage.md#the-log) at the peak, and does nothing for the payload of a torn frame. |
| Heads only at fixed block boundaries, as in LevelDB | It needs no secret, but a later frame in the same block as the damage is not found. Most syncs are smaller than a block, so more damage would pass for a torn tail. |
| Escape the tag wherever a payload has it | It adds a pass over every byte, whose cost a client chooses. A torn write could still join halves of a tag from two uses of a file. |
| **A random 64-bit secret in the tag** | A head grows from 24 to 28 bytes. |

The secret is compared, not just mixed into the CRC: a CRC is linear and has only 32 bits. It needs no file of its own, which
would have been one more thing to lose, because the first frame of a file is never a client's bytes and recovery reads it there.
Whoever can read the data directory can learn it, and can also read every file.

`go test ./internal/server/storage -run - -bench LogAppend`, two runs of each, alternately, on a shared 32-core machine:

| to frame one entry | before | after |
|---|---|---|
| 100 bytes | 81 and 76 ns | 74 and 77 ns |
| 64 KiB | 3,571 and 3,442 ns | 3,447 and 3,594 ns |

The directory's format rose to 3. Older directories are refused before anything is changed, and their backups restore.

## Everything else that parses what a client can influence

I read each, and changed none. Snapshots, backups and the payloads of frames are read by lengths from their start, and are never
searched. A backup's first line and the labels hold only names that an operator chose, quoted. A key in the store begins with a kind
byte that the server chooses. The name of a lost right has two slashes in a row, which no path has. A sequencer's text is split from its right-hand end, and must print back as it was.
Pebble runs without its write-ahead log and finds its blocks by offsets.

## What is set aside is kept

A second quarantine deleted the first, and the start that followed an interrupted quarantine deleted whatever had not yet been moved.
Now each copy has a numbered folder, and `Format` moves what it finds instead of removing it.

I looked for a moment at which a copy is surely not needed, and found none that one replica can see. Having caught up is not
enough, since an operator may have accepted a loss by vouching. A limit on the number of copies would either delete one or stop a
replica that could have repaired itself. So copies stay until an operator deletes them. Moving takes no room, but the new copy does,
so each start logs a warning, and there is a metric with an alert. If the disk does fill, the replica stops as on any full disk.
