package guard

import (
	"encoding/json"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An order goes from the holder to the guardian, with one field set. An empty one starts a launcher.
type order struct {
	Until  time.Duration  // the command may run until this reading of now
	Signal syscall.Signal // pass this on
}

// A report goes from the guardian to the holder. The last has neither Started nor Stopped.
type report struct {
	Started group          // the command runs, in this group
	Stopped syscall.Signal // the terminal, or somebody else, stopped it
	Status  int            // it ended so, and its group is gone
	Failure string         // why it never ran
}

// longAgo is a deadline that has always passed.
const longAgo time.Duration = 0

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
	return &link{os.NewFile(uintptr(fd), "guardian link")}
}

// send ignores errors: they mean that the other side is dead, which receive tells.
func (l *link) send(message any) { _ = json.NewEncoder(l.file).Encode(message) }

// hangUp looks to the other side like our death, but its answer can still be read.
func (l *link) hangUp() { _ = syscall.Shutdown(int(l.file.Fd()), syscall.SHUT_WR) }

func (l *link) close() { _ = l.file.Close() }

// receive delivers the other side's messages, and closes the channel when it is gone.
func receive[T any](l *link) <-chan T {
	messages := make(chan T)
	go func() {
		defer close(messages)
		for dec := json.NewDecoder(l.file); ; {
			var m T
			if dec.Decode(&m) != nil {
				return
			}
			messages <- m
		}
	}()
	return messages
}
