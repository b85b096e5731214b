package load

import (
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
	output *os.File
	exited <-chan error
}

// Start runs argv, a command that calls Serve, and returns when its clients begin.
func Start(name string, argv []string, cfg Config) (_ *Process, err error) {
	p := &Process{Name: name, IP: cfg.From, cmd: cell.Command(argv)}
	var childOutput *os.File
	if p.output, childOutput, err = os.Pipe(); err != nil {
		return nil, err
	}
	p.cmd.Stdout, p.cmd.Stderr = childOutput, os.Stderr
	if p.orders, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	p.exited, err = cell.Spawn(p.cmd, nil)
	_ = childOutput.Close() // the child has its own copy
	if err != nil {
		return nil, err
	}
	err = json.NewEncoder(p.orders).Encode(cfg)
	if err == nil {
		_, err = p.output.Read(make([]byte, 1)) // Python takes a good part of a second to start
	}
	if err != nil {
		p.Kill()
		return nil, fmt.Errorf("client process %s did not start: %w", name, err)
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
	if p.cmd.Process.Signal(sig) == nil { // it fails only if the process has exited, which History reports
		_ = syscall.Kill(-p.cmd.Process.Pid, sig) // the rest of its group: the process of its Python clients, if it has one
	}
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
	defer p.output.Close()
	h := &record.History{}
	decodeErr := gob.NewDecoder(p.output).Decode(h)
	if err := <-p.exited; err != nil {
		return nil, fmt.Errorf("client process %s crashed or hung: %w", p.Name, err)
	}
	return h, decodeErr
}
