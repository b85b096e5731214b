package load

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/tallowmere/bastion"
)

//go:embed bridge.py
var bridgeSource string

// bridgeErrors has the kinds of the Python client's exceptions, by name. Java's go by the same. Any other is strange.
var bridgeErrors = map[string]error{
	"NotFound": bastion.ErrNotFound, "Exists": bastion.ErrExists, "Conflict": bastion.ErrConflict,
	"Stale": bastion.ErrStale, "PermissionDenied": bastion.ErrPermission, "Busy": bastion.ErrBusy, "Missed": bastion.ErrMissed,
	"Unavailable": bastion.ErrUnavailable, "Overloaded": bastion.ErrOverloaded, "UnknownOutcome": bastion.ErrUnknownOutcome,
	"ClaimInDoubt":   errors.Join(bastion.ErrUnavailable, bastion.ErrUnknownOutcome),
	"ExpiredInDoubt": errors.Join(bastion.ErrExpired, bastion.ErrUnknownOutcome),
	"ClosedInDoubt":  errors.Join(bastion.ErrClosed, bastion.ErrUnknownOutcome),
	"Jeopardy":       bastion.ErrJeopardy, "Expired": bastion.ErrExpired, "Closed": bastion.ErrClosed,
}

// A bridge is a process that runs bridge.py or Bridge.java, which makes calls of that language's client for us, many
// at once. It is in our process group, so it is paused when we are. It exits when its input ends.
type bridge struct {
	cmd        *exec.Cmd
	received   chan struct{} // closed when its output has ended
	receiveErr error         // why; read it only after that

	sending sync.Mutex
	calls   io.WriteCloser

	mu      sync.Mutex
	lastID  uint64
	pending map[uint64]chan<- bridgeReply
}

// A bridgeCall names a function of the bridge, and the object that it is to be given, if any.
type bridgeCall struct {
	ID       uint64
	Function string
	Object   uint64   // the ID of the call that made a client, lock or watcher
	Timeout  *float64 // in seconds
	Argument any
}

type bridgeReply struct {
	ID             uint64
	Result         json.RawMessage // there may be one beside an error
	Error, Message string
}

// startPython starts a bridge to the package in the given directory.
func startPython(dir string) (*bridge, error) {
	return startBridge(exec.Command("python3", "-B", "-c", bridgeSource, dir))
}

// startBridge also sees that it works.
func startBridge(cmd *exec.Cmd) (*bridge, error) {
	b := &bridge{cmd: cmd, received: make(chan struct{}), pending: map[uint64]chan<- bridgeReply{}}
	b.cmd.Stderr = os.Stderr
	replies, err := b.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	b.calls, err = b.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := b.cmd.Start(); err != nil {
		return nil, err
	}
	go b.receive(replies)
	if err := b.call(context.Background(), bridgeCall{Function: "ping"}, nil); err != nil {
		return nil, errors.Join(err, b.close())
	}
	return b, nil
}

func (b *bridge) receive(replies io.Reader) {
	defer close(b.received)
	for decoder := json.NewDecoder(replies); ; {
		var reply bridgeReply
		b.receiveErr = decoder.Decode(&reply)
		if b.receiveErr != nil {
			return
		}
		b.mu.Lock()
		b.pending[reply.ID] <- reply
		delete(b.pending, reply.ID)
		b.mu.Unlock()
	}
}

// call makes a call, and decodes its result unless that is nil. If ctx has a deadline, that is the
// call's timeout, and it is for the client to say what became of the call. Otherwise the end of ctx ends only
// our wait, with ctx's error, since the Python client has no way to cancel a call from another thread.
func (b *bridge) call(ctx context.Context, call bridgeCall, result any) error {
	abandoned := ctx.Done()
	if deadline, ok := ctx.Deadline(); ok {
		seconds := max(time.Until(deadline), 0).Seconds()
		call.Timeout, abandoned = &seconds, nil
	}
	select {
	case reply := <-b.send(call):
		return reply.decode(result)
	case <-b.received:
		return fmt.Errorf("no more replies from the bridge's process: %w", b.receiveErr)
	case <-abandoned:
		return ctx.Err()
	}
}

func (b *bridge) send(call bridgeCall) <-chan bridgeReply {
	reply := make(chan bridgeReply, 1)
	b.mu.Lock()
	b.lastID++
	call.ID = b.lastID
	b.pending[call.ID] = reply
	b.mu.Unlock()

	b.sending.Lock()
	defer b.sending.Unlock()
	_ = json.NewEncoder(b.calls).Encode(call) // it fails only if the process has exited, which call reports
	return reply
}

func (r bridgeReply) decode(result any) error {
	if result != nil {
		if err := json.Unmarshal(r.Result, result); err != nil {
			return err
		}
	}
	switch kind := bridgeErrors[r.Error]; {
	case r.Error == "":
		return nil
	case kind == nil:
		return fmt.Errorf("%s: %s", r.Error, r.Message)
	default:
		return fmt.Errorf("%w: %s", kind, r.Message)
	}
}

func (b *bridge) close() error {
	_ = b.calls.Close() // it fails only if the process has exited
	<-b.received
	return b.cmd.Wait()
}
