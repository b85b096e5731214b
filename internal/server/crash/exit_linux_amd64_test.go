package crash

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const serverVariable = "BASTION_TEST_CRASHING_SERVER"

// TestMain can stand for a server. That has one connection, a pipe, and exits cleanly when its input ends.
func TestMain(m *testing.M) {
	if os.Getenv(serverVariable) == "" {
		os.Exit(m.Run())
	}
	stop, err := CloseSocketsFirst()
	if err != nil {
		panic(err)
	}
	if _, err := unix.Open(os.Getenv(serverVariable), unix.O_WRONLY, 0); err != nil {
		panic(err)
	}
	fmt.Println("ready")
	_, _ = io.Copy(io.Discard, os.Stdin) // an error ends it too
	stop()
}

type server struct {
	*exec.Cmd
	input      io.Closer
	output     io.Reader // which ends once the holder has too
	connection *os.File
	holder     int
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startServer(t *testing.T) *server {
	pipe := filepath.Join(t.TempDir(), "connection")
	must(t, unix.Mkfifo(pipe, 0o600))
	s := &server{Cmd: exec.Command(os.Args[0])}
	s.Env = append(os.Environ(), serverVariable+"="+pipe)
	input, err := s.StdinPipe()
	must(t, err)
	output, toOutput, err := os.Pipe()
	must(t, err)
	s.input, s.output, s.Stdout = input, output, toOutput
	must(t, errors.Join(s.Start(), toOutput.Close()))
	s.connection, err = os.Open(pipe)
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(s.connection.Close(), output.Close())) })
	_, err = bufio.NewReader(output).ReadString('\n')
	must(t, err)

	statuses, err := filepath.Glob("/proc/[0-9]*/status")
	must(t, err)
	for _, path := range statuses {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", s.Process.Pid)) {
			s.holder, _ = strconv.Atoi(filepath.Base(filepath.Dir(path)))
		}
	}
	if s.holder == 0 {
		t.Fatal("the server has no child")
	}
	return s
}

// stat returns the holder's state, and the size of its memory.
func (s *server) stat(t *testing.T) (state, size string) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", s.holder))
	must(t, err)
	fields := strings.Fields(string(stat))
	return fields[2], fields[22]
}

func TestKilledServersConnectionsCloseWhileItsMemoryIsStillHeld(t *testing.T) {
	s := startServer(t)
	for state := ""; state != "S"; { // it has closed its end of the pipe, and waits
		state, _ = s.stat(t)
	}
	must(t, unix.Kill(s.holder, unix.SIGTERM)) // which it must not take
	must(t, unix.Kill(s.holder, unix.SIGSTOP))
	for state := ""; state != "T"; {
		state, _ = s.stat(t)
	}
	must(t, s.Process.Kill())
	_, err := io.ReadAll(s.connection)
	must(t, err)
	if _, size := s.stat(t); size == "0" {
		t.Error("the memory was freed first")
	}
	must(t, unix.Kill(s.holder, unix.SIGCONT))
	_, err = io.ReadAll(s.output)
	must(t, err)
	_ = s.Wait() // it was killed
}

func TestCleanExitLeavesNoProcess(t *testing.T) {
	s := startServer(t)
	must(t, errors.Join(s.input.Close(), s.Wait()))
	if err := unix.Kill(s.holder, 0); !errors.Is(err, unix.ESRCH) {
		t.Errorf("the holder is still there: %v", err)
	}
}
