package cell

import "golang.org/x/sys/unix"

// A Priority is a process's claim to a core when there are too few.
type Priority int

// The priorities. Each is how much nicer than its parent the process is.
const (
	First  Priority = 0
	Second Priority = 5 // with much more, Linux piles a dozen such threads on one core: see journal/region-on-one-machine.md
)

// Take gives the priority to the calling thread, and so to what Spawn starts from it.
func (r Priority) Take() error {
	if r == First {
		return nil
	}
	const bias = 20 // the kernel answers with this, less the niceness
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	if err != nil {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), bias-priority+int(r))
}
