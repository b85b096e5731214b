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

// A family is the processes that we started.
type family struct {
	logDir   string
	children []*child
	deaths   chan *child // has room for them all
	alive    sync.WaitGroup
}

type child struct {
	name    string
	cmd     *exec.Cmd
	logPath string
}

func newFamily(logDir string, size int) *family {
	return &family{logDir: logDir, deaths: make(chan *child, size)}
}

// start runs p and fills in its PID.
func (f *family) start(p *Process) error {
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
	c.cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "BASTION_") })
	if err := c.cmd.Start(); err != nil {
		return err
	}
	p.PID = c.cmd.Process.Pid
	f.children = append(f.children, c)
	f.alive.Go(func() {
		_ = c.cmd.Wait() // the outcome is in ProcessState
		f.deaths <- c
	})
	return nil
}

// stop returns when every child has ended.
func (f *family) stop() {
	f.signal(syscall.SIGTERM)
	f.signal(syscall.SIGCONT) // an experiment may have left one paused
	defer time.AfterFunc(stopTimeout, func() { f.signal(syscall.SIGKILL) }).Stop()
	f.alive.Wait()
}

func (f *family) signal(sig os.Signal) {
	for _, c := range f.children {
		_ = c.cmd.Process.Signal(sig) // fails only if it has ended already
	}
}

// lastWords returns the last line of the child's log.
func (c *child) lastWords() string {
	text, err := os.ReadFile(c.logPath)
	if err != nil {
		return err.Error()
	}
	log := strings.TrimSpace(string(text))
	return log[strings.LastIndexByte(log, '\n')+1:]
}
