package guard

import (
	"encoding/json"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A directive goes from the holder to the guardian, with one of Lease, Signal and Launch set.
type directive struct {
	Lease       *lease         // replaces the last one
	Signal      syscall.Signal // pass this on
	Launch      bool           // the launcher may become the command
	AllowSetuid bool           // goes with Launch
	Cgroup      cgroup         // goes with Launch; the launcher is in it
	Mark        mark           // goes with Launch; the launcher has it, if it could be given one
}

// A report goes from the guardian to the holder, with one field set.
type report struct {
	// Paused and Resumed tell of a job without a cgroup whose time a step of the wall clock has used up.
	Paused, Resumed bool

	Started      group          // the launcher waits, in this group
	Stopped      syscall.Signal // the terminal, or somebody else, stopped the command
	Unstoppable  []int          // these processes should be dead, and we may not kill them
	Evicted      []int          // these had the job's mark, and were killed because we may not wait for them
	CommandEnded bool           // its descendants may not have
	Outcome      *outcome       // the whole job has ended; this is the last report
}

// An outcome is how a job ended.
type outcome struct {
	Status      int
	Signal      syscall.Signal // what ended it, if a signal did
	Failure     string         // why it never ran
	Unprotected string         // why it cannot be said to have ended under the lock
}

func killedBy(sig syscall.Signal) *outcome { return &outcome{Status: SignalStatus(sig), Signal: sig} }

// sendTimeout is how long a message waits for room in a socket whose reader is frozen.
const sendTimeout = 5 * time.Second

// now reads a clock that, unlike Go's own, has the same origin in every process.
func now() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(sharedClock, &ts); err != nil {
		panic(fmt.Sprintf("guard: cannot read the clock: %v", err))
	}
	return time.Duration(ts.Nano())
}

// A link is one end of the socket between holder and guardian. The kernel
// closes an end when its process dies, so each learns of the other's death.
type link struct{ file *os.File }

// newLink returns our end, and a descriptor for the next child to inherit. It
// is passed by number since exec.Cmd.ExtraFiles would overwrite a descriptor 3
// that the user meant for the command.
func newLink() (ours *link, theirs int, err error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, 0, err
	}
	return openLink(fds[0]), fds[1], nil
}

func openLink(fd int) *link {
	syscall.CloseOnExec(fd)
	_ = syscall.SetNonblock(fd, true) // which deadlines need
	return &link{os.NewFile(uintptr(fd), "guardian link")}
}

// send fails if the other side is dead, which receive also tells, or has long stopped reading.
func (l *link) send(message any) error {
	_ = l.file.SetWriteDeadline(time.Now().Add(sendTimeout))
	return json.NewEncoder(l.file).Encode(message)
}

func (l *link) close() { _ = l.file.Close() }

// maxWaiting is how many messages are read ahead, so that a receiver can see that it has fallen behind.
const maxWaiting = 256

// receive delivers the other side's messages, and closes the channel when it is gone.
func receive[T any](l *link) <-chan T {
	messages := make(chan T, maxWaiting)
	go func() {
		defer close(messages)
		dec := json.NewDecoder(l.file)
		dec.DisallowUnknownFields() // the other side is of another release, and we might misunderstand it
		for {
			var m T
			if dec.Decode(&m) != nil {
				return
			}
			messages <- m
		}
	}()
	return messages
}
