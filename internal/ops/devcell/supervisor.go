package devcell

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// stopTimeout is how long a child has between SIGTERM and SIGKILL.
const stopTimeout = 5 * time.Second

// A supervisor is the processes that we started.
type supervisor struct {
	logDir   string
	children []*child
	exits    chan *child // has room for them all
	alive    sync.WaitGroup
}

type child struct {
	name    string
	cmd     *exec.Cmd
	logPath string
}

func newSupervisor(logDir string, size int) *supervisor {
	return &supervisor{logDir: logDir, exits: make(chan *child, size)}
}

// start runs p and fills in its PID.
func (f *supervisor) start(p *Process) error {
	if err := os.MkdirAll(f.logDir, 0o750); err != nil {
		return err
	}
	c := &child{name: p.Name, cmd: exec.Command(p.Argv[0], p.Argv[1:]...), logPath: filepath.Join(f.logDir, p.Name+".log")}
	log, err := os.OpenFile(c.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	c.cmd.Stdout, c.cmd.Stderr, c.cmd.SysProcAttr = log, log, childAttributes()
	// Settings that are meant for another cell, such as BASTION_CERTS, must not reach this one.
	c.cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "BASTION_") && !strings.HasPrefix(v, "BASTION_ALLOW_NO_JOURNAL=") // which is about this machine
	})
	if err := c.cmd.Start(); err != nil {
		return err
	}
	p.PID = c.cmd.Process.Pid
	f.children = append(f.children, c)
	f.alive.Go(func() {
		_ = c.cmd.Wait() // the outcome is in ProcessState
		f.exits <- c
	})
	return nil
}

// stop returns when every child has ended.
func (f *supervisor) stop() {
	f.signal(syscall.SIGTERM)
	f.signal(syscall.SIGCONT) // an experiment may have left one paused
	defer time.AfterFunc(stopTimeout, func() { f.signal(syscall.SIGKILL) }).Stop()
	f.alive.Wait()
}

func (f *supervisor) signal(sig os.Signal) {
	for _, c := range f.children {
		_ = c.cmd.Process.Signal(sig) // fails only if it has ended already
	}
}

// lastLogLine returns the last line of the child's log.
func (c *child) lastLogLine() string {
	text, err := os.ReadFile(c.logPath)
	if err != nil {
		return err.Error()
	}
	log := strings.TrimSpace(string(text))
	return log[strings.LastIndexByte(log, '\n')+1:]
}
