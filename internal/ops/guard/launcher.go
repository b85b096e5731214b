package guard

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
)

// The statuses that shells give to a command that never ran.
const (
	statusCannotRun = 126
	statusNotFound  = 127
)

// defaultPath is where the C library looks for a command if PATH is unset.
const defaultPath = "/bin:/usr/bin"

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
	if !allowSetuid {
		runtime.LockOSThread() // the restriction is on a thread, which must be the one that calls exec
		if err := forbidSetuid(); err != nil {
			return err
		}
	}
	if strings.Contains(argv[0], "/") {
		return execFile(argv[0], argv)
	}
	return execFromPath(argv)
}

// execFromPath searches as execvp(3) does, and so flock(1). Go's LookPath finds
// nothing if PATH is unset or empty, and does not tell of a file that may not be run.
func execFromPath(argv []string) error {
	dirs, set := os.LookupEnv("PATH")
	if !set {
		dirs = defaultPath
	}
	var result error = &exec.Error{Name: argv[0], Err: exec.ErrNotFound}
	if argv[0] == "" {
		return result
	}
	for dir := range strings.SplitSeq(dirs, ":") {
		path := cmp.Or(dir, ".") + "/" + argv[0]
		if _, err := os.Stat(path); err != nil {
			continue
		}
		if result = execFile(path, argv); !errors.Is(result, fs.ErrPermission) && !errors.Is(result, fs.ErrNotExist) {
			break
		}
	}
	return result
}

func execFile(path string, argv []string) error {
	err := syscall.Exec(path, argv, os.Environ())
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
