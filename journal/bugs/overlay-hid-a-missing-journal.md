# An overlay hid ext4 without a journal

Found by an independent test of replicas and disks. A data directory in an overlay, such as a container's own file system, was accepted though its upper layer had no journal.

**Cause.** The check went by the type that `statfs` reports, which is the overlay's.

**Fix** (`storage/overlay_linux.go`). The mount's `upperdir` is checked instead. Inside a container that path leads nowhere, and the kernel gives neither the layer's device nor its type, only its size.
There the directory is refused if any mounted ext4 without a journal is on a device of at least that size. A `volatile` overlay ignores syncs, and is refused too.

**Test.** `TestPowerCutsAreNotRiskedInAnOverlayWithoutAJournal`, which `make power-test` runs.

**Cost.** A container's own file system is refused wrongly if it has a journal, and the machine has a larger one without. A volume is checked exactly. A container with no `/sys` is not checked.
