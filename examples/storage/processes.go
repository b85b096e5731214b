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

// A processGroup is the demo's processes and their directory.
type processGroup struct {
	dir       string
	cell      string
	processes []process
}

type process struct {
	*exec.Cmd
	stdout string // its first line
}

// newProcessGroup starts a cell.
func newProcessGroup(dev []string) (*processGroup, error) {
	dir, err := os.MkdirTemp("", "storage-demo-")
	if err != nil {
		return nil, err
	}
	s := &processGroup{dir: dir}
	var manifest struct{ Cell string }
	cell, err := s.run(dev[0], append(dev[1:], "--json", "--dir", dir)...)
	if err == nil {
		err = json.Unmarshal([]byte(cell.stdout), &manifest)
	}
	if err != nil {
		s.stopAll()
		return nil, err
	}
	s.cell = manifest.Cell
	return s, nil
}

// start runs this program in another role.
func (s *processGroup) start(args ...string) (process, error) {
	self, err := os.Executable()
	if err != nil {
		return process{}, err
	}
	return s.run(self, args...)
}

func (s *processGroup) run(program string, args ...string) (process, error) {
	cmd := exec.Command(program, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "BASTION_CELL="+s.cell, "BASTION_CERTS="), os.Stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return process{}, err
	}
	line, err := bufio.NewReader(out).ReadString('\n')
	a := process{cmd, strings.TrimSpace(line)}
	if s.processes = append(s.processes, a); err != nil {
		return a, fmt.Errorf("%v did not start: %w", cmd, err)
	}
	return a, nil
}

// stopAll stops every process, frozen or not; some will have gone already.
func (s *processGroup) stopAll() {
	for _, a := range slices.Backward(s.processes) {
		_ = a.Process.Signal(syscall.SIGTERM)
		_ = a.Process.Signal(syscall.SIGCONT)
		_ = a.Wait()
	}
	_ = os.RemoveAll(s.dir)
}
