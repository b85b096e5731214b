package guard

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

const holderArg = "holder"

// This binary's sentry stops before it has its threads, until it is continued. Variables are initialized before init runs the sentry.
var _ = os.Args[0] == sentryName && syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP) == nil

type safeSession struct{}

func (safeSession) Err() error { return nil }
func (safeSession) Lease() (State, time.Duration, <-chan struct{}) {
	return Safe, time.Hour, nil
}

// runHolder runs a job that prints "ran", and returns the exit status of bastion lock.
func runHolder() int {
	result, err := Run(safeSession{}, Command{
		Argv:     []string{"echo", "ran"},
		Guardian: []string{os.Args[0], promptGuardianArg},
		Signals:  CatchSignals(),
		NoCgroup: true,
		Notify:   func(string) {},
	})
	if err != nil {
		fmt.Println(err)
	}
	if refusal, ok := errors.AsType[*StartError](err); ok {
		return refusal.Status
	}
	return result.Status
}

// startHeldSentry returns a holder whose sentry has stopped, and a function that waits for its status and output.
func startHeldSentry(t *testing.T, prefix ...string) (holder, sentry *os.Process, wait func() (int, string)) {
	var output bytes.Buffer
	argv := append(prefix, os.Args[0], holderArg)
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "GORACE=atexit_sleep_ms=0"), &output, &output
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return cmd.Process, awaitHeldSentry(t, cmd), func() (int, string) {
		cmd.Wait()
		return cmd.ProcessState.ExitCode(), output.String()
	}
}

// awaitHeldSentry returns a holder's sentry, once that has stopped.
func awaitHeldSentry(t *testing.T, cmd *exec.Cmd) (sentry *os.Process) {
	for sentry == nil {
		parent := readProcess(cmd.Process.Pid)
		if !parent.alive() {
			cmd.Wait()
			t.Fatalf("the holder ended before its sentry was ready: %v", cmd.Stderr)
		}
		children := parent.children()
		if i := slices.IndexFunc(children, func(pid int) bool {
			p := readProcess(pid)
			return p.state == 'T' && strings.HasPrefix(p.file("cmdline"), sentryName)
		}); i >= 0 {
			sentry, _ = os.FindProcess(children[i])
		}
		time.Sleep(5 * time.Millisecond)
	}
	t.Cleanup(func() { sentry.Kill() })
	return sentry
}

func TestJobRunsOnceItsSentryIsReady(t *testing.T) {
	_, sentry, wait := startHeldSentry(t)
	sentry.Signal(syscall.SIGCONT)
	if status, output := wait(); status != 0 || output != "ran\n" {
		t.Errorf("got status %d and %q, want the job to run", status, output)
	}
}

func TestJobRunsWithoutDevNull(t *testing.T) {
	hideDev := []string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs empty /dev && exec "$@"`, "sh"}
	if exec.Command(hideDev[0], append(hideDev[1:], "true")...).Run() != nil {
		t.Skip("needs unshare, and permission to mount")
	}
	_, sentry, wait := startHeldSentry(t, hideDev...)
	sentry.Signal(syscall.SIGCONT)
	if status, output := wait(); status != 0 || output != "ran\n" {
		t.Errorf("got status %d and %q, want the job to run", status, output)
	}
}

func TestJobIsRefusedIfItsSentryDiesBeforeItIsReady(t *testing.T) {
	_, sentry, wait := startHeldSentry(t)
	sentry.Kill()
	if status, output := wait(); status != statusCannotRun || !strings.Contains(output, "sentry") || strings.Contains(output, "ran\n") {
		t.Errorf("got status %d and %q, want a refusal", status, output)
	}
}

func TestSIGTERMEndsTheWaitForTheSentry(t *testing.T) {
	holder, _, wait := startHeldSentry(t)
	holder.Signal(syscall.SIGTERM)
	if status, output := wait(); status != SignalStatus(syscall.SIGTERM) || output != "" {
		t.Errorf("got status %d and %q, want the signal's status and no job", status, output)
	}
}
