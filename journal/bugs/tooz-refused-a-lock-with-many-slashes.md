# tooz refused a lock with many slashes

Found by an independent test that started from public bug reports (N78). A lock of 206 bytes, named for a mount, was refused.

**Cause.** A name is one level of a path, in which each slash takes three bytes.

**Fix.** A lock's name of up to 255 bytes that does not fit once it is quoted becomes `%%` and its SHA-256. No quoted name begins so, and release 0.8 refused all such names, so the two releases agree on every lock that both can take.

**Test.** `test_a_lock_may_have_any_name_of_up_to_255_bytes`.

**Cost.** Such a lock's path does not show its name.

**Not mended.** Groups and members, whose names are read back from listings, so that a digest will not do.
