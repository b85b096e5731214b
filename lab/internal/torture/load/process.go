package load

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"syscall"

	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A Process runs Serve apart from us, so that it can be frozen at any instruction.
type Process struct {
	Name string
	IP   netip.Addr

	cmd    *exec.Cmd
	orders io.WriteCloser
	output bytes.Buffer
	exited <-chan error
}

// Start runs argv, a command that calls Serve.
func Start(name string, argv []string, cfg Config) (_ *Process, err error) {
	p := &Process{Name: name, IP: cfg.From, cmd: cell.Command(argv)}
	p.cmd.Stdout, p.cmd.Stderr = &p.output, os.Stderr
	if p.orders, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if p.exited, err = cell.Spawn(p.cmd, nil); err != nil {
		return nil, err
	}
	if err := json.NewEncoder(p.orders).Encode(cfg); err != nil {
		p.Kill()
		return nil, err
	}
	return p, nil
}

// Pause freezes the process.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// Kill ends the process, if it has not ended.
func (p *Process) Kill() { p.signal(syscall.SIGKILL) }

func (p *Process) signal(sig syscall.Signal) {
	_ = p.cmd.Process.Signal(sig) // it fails only if the process has exited, which History reports
}

// Rest makes the clients stop work and release their locks.
func (p *Process) Rest() {
	_, _ = fmt.Fprintln(p.orders) // as for signal
}

// Dismiss makes resting clients wait for their watchers, and close.
func (p *Process) Dismiss() {
	_ = p.orders.Close() // as for signal
}

// History waits for dismissed clients to be done, and returns what they did.
func (p *Process) History(ctx context.Context) (*record.History, error) {
	defer context.AfterFunc(ctx, p.Kill)()
	if err := <-p.exited; err != nil {
		return nil, fmt.Errorf("client process %s crashed or hung: %w", p.Name, err)
	}
	h := &record.History{}
	return h, gob.NewDecoder(&p.output).Decode(h)
}
