package guard

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// The statuses that shells give to a command that never ran.
const (
	statusCannotRun = 126
	statusNotFound  = 127
)

// launchArg, before the guardian's usual arguments, makes the process a launcher.
const launchArg = "launch"

// launch is the first moment of the command's process. A group has no number
// until its leader exists, and so cannot have a tripwire or the terminal until
// then. The launcher waits for both, and only then becomes the command. It
// returns if it could not.
func launch(guardian *link, argv []string) {
	if o, ok := <-receive[directive](guardian); ok {
		_ = guardian.send(failure(execCommand(argv, o.AllowSetuid)))
	}
}

func execCommand(argv []string, allowSetuid bool) error {
	path, err := exec.LookPath(argv[0])
	if err != nil && !errors.Is(err, exec.ErrDot) { // the user's PATH asks for it, and a shell would obey
		return err
	}
	if !allowSetuid {
		runtime.LockOSThread() // the restriction is on a thread, which must be the one that calls exec
		if err := forbidSetuid(); err != nil {
			return err
		}
	}
	err = syscall.Exec(path, argv, os.Environ())
	if errors.Is(err, syscall.ENOEXEC) { // as execvp(3) does, take it for a script that has no #! line
		_ = syscall.Exec("/bin/sh", append([]string{"/bin/sh", "--", path}, argv[1:]...), os.Environ())
	}
	return &fs.PathError{Op: "exec", Path: path, Err: err}
}

func failure(err error) *outcome {
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return &outcome{Status: statusNotFound, Failure: err.Error()}
	}
	return &outcome{Status: statusCannotRun, Failure: err.Error()}
}
