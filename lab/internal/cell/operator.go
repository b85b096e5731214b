package cell

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// AddSpare adds a replica that is no founder. It begins as if killed, with no
// disk, and needs SetCommand before it is restarted.
func (c *Cell) AddSpare(node Node) (err error) {
	s := &Server{Node: node, slowable: c.Replicas[0].slowable, failed: c.failed, kills: 1}
	if c.Replicas[0].shaper != nil {
		s.shaper, err = newShaper(node.Addr.Addr())
	}
	c.Replicas = append(c.Replicas, s)
	return err
}

// NewServer returns a server that is no part of any Cell. It begins as if killed.
// If it exits without being killed, that is sent to failed, if there is room.
func NewServer(node Node, argv []string, failed chan<- error) *Server {
	return &Server{Node: node, argv: argv, failed: failed, kills: 1}
}

// SetCommand changes what the server runs when it is next started.
func (s *Server) SetCommand(argv []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.argv = argv
}

// Terminate is Kill, after SIGTERM and some time to act on it. It returns an
// error if the process took the hint and failed.
func (s *Server) Terminate(timeout time.Duration) error {
	s.mu.Lock()
	p := s.process
	if p != nil {
		p.killed.Store(true)
		s.signal(syscall.SIGTERM)
	}
	s.mu.Unlock()
	if p != nil {
		select {
		case <-p.gone:
		case <-time.After(timeout):
		}
	}
	if s.Kill(); p != nil && p.state.ExitCode() > 0 {
		return fmt.Errorf("%s failed as it stopped (%v)", s.Name, p.state)
	}
	return nil
}

// Log returns all that the server's processes have written.
func (s *Server) Log() string {
	log, _ := os.ReadFile(s.logFile()) // there is none until it first starts
	return string(log)
}

// ProbeSlowLinks returns nil if the machine permits Config.SlowLinks. No cell that has them may be running.
func ProbeSlowLinks() error {
	s, err := newShaper(unusedAddress)
	if err == nil {
		s.close()
	}
	return err
}

// ProbeSlowDisks returns nil if the machine permits Config.SlowDisks. It runs argv to find out.
func ProbeSlowDisks(argv []string) error {
	stop := make(chan struct{})
	defer close(stop)
	exited, err := Spawn(Command(argv), func() error { return interceptor{syncDelay: new(atomic.Int64)}.install(stop) })
	if err != nil {
		return err
	}
	return <-exited
}
