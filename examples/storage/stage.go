package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// A stage is the demo's processes and their directory.
type stage struct {
	dir    string
	cell   string
	actors []actor
}

type actor struct {
	*exec.Cmd
	says string // its first line
}

// newStage starts a cell.
func newStage(dev []string) (*stage, error) {
	dir, err := os.MkdirTemp("", "storage-demo-")
	if err != nil {
		return nil, err
	}
	s := &stage{dir: dir}
	var manifest struct{ Cell string }
	cell, err := s.run(dev[0], append(dev[1:], "--json", "--dir", dir)...)
	if err == nil {
		err = json.Unmarshal([]byte(cell.says), &manifest)
	}
	if err != nil {
		s.strike()
		return nil, err
	}
	s.cell = manifest.Cell
	return s, nil
}

// start runs this program in another role.
func (s *stage) start(args ...string) (actor, error) {
	self, err := os.Executable()
	if err != nil {
		return actor{}, err
	}
	return s.run(self, args...)
}

func (s *stage) run(program string, args ...string) (actor, error) {
	cmd := exec.Command(program, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "BASTION_CELL="+s.cell, "BASTION_CERTS="), os.Stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return actor{}, err
	}
	line, err := bufio.NewReader(out).ReadString('\n')
	a := actor{cmd, strings.TrimSpace(line)}
	if s.actors = append(s.actors, a); err != nil {
		return a, fmt.Errorf("%v did not start: %w", cmd, err)
	}
	return a, nil
}

// strike stops every process, frozen or not; some will have gone already.
func (s *stage) strike() {
	for _, a := range slices.Backward(s.actors) {
		_ = a.Process.Signal(syscall.SIGTERM)
		_ = a.Process.Signal(syscall.SIGCONT)
		_ = a.Wait()
	}
	_ = os.RemoveAll(s.dir)
}
