# The recorded check, with cell version 4

## An altered length

A frame's checksum could be checked only once all of it had come. So one enlarged length made the reader swallow every later frame, and each of their bytes passed for progress.
A proxy then served nothing for the rest of the run, over 70 s, and three sessions that were pinned to it were lost. `b30bd03c` does the same.
A timer would not serve, since a large frame on a narrow link looks just the same. So the checksum's field now repeats the length, which costs four bytes a frame.
