package load

import (
	"context"
	"iter"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// A client is one session, of the Go client or of another language's (remote.go). The load
// and the checks are the same for all. The exported methods are as in bastion.Client.
type client interface {
	ID() uint64
	SessionLease() time.Duration
	Done() <-chan struct{}
	Err() error
	Close() error
	Shutdown(context.Context) error
	Check(context.Context, bastion.Sequencer) error

	// lease is Lease, but it returns a function that waits for the next change.
	lease() (state bastion.State, left time.Duration, awaitChange func())
	cacheHits() uint64
	// read does a Read, Stat, Fetch or List.
	read(ctx context.Context, kind record.Kind, path string) (answer, error)
	commit(ctx context.Context, steps ...step) (revision uint64, err error)
	acquire(context.Context, lockRequest) (grant, error)
	// watch yields the events of a file or a listing, until the session ends.
	watch(kind record.Kind, path string) iter.Seq[bastion.Event]
	readTree(context.Context, subtree) (report, error)
	follow(subtree) (subscription, error)
	mirror(context.Context, subtree) (subscription, error)
}

// A grant is a lock that has been acquired. The methods are as in bastion.Lock.
type grant interface {
	Sequencer() bastion.Sequencer
	Err() error
	Release(context.Context) error
}

// An answer is what a read found. The fields are as in record.Op.
type answer struct {
	Revision, Instance, Sum uint64
	Names                   string
	Data                    []byte
	Unconfirmed             bool // it is set after an error too
}

// mkdir is a verb for steps alone. It is never in a history.
const mkdir record.Verb = "mkdir"

// A step is one part of a commit.
type step struct {
	Verb               record.Verb
	Path               string
	Data               []byte
	Parents, Ephemeral bool
	IfGeneration       *uint64
	IfHeld             *bastion.Sequencer
}

type lockRequest struct {
	Path         string
	Shared, Wait bool
	Delay        time.Duration
}

// A dialRequest says how to open a session.
type dialRequest struct {
	Cell      string
	From      netip.Addr // the address to dial from, if valid
	Placement bastion.Placement
	Lease     time.Duration
	Zone      string
}

// A library opens sessions, with one language's client.
type library interface {
	dial(context.Context, dialRequest) (client, error)
	// close ends what is left of its sessions, and says if it has failed at any time.
	close() error
}

// A Language says whose client the sessions are. The zero value is Go's.
type Language struct {
	// Python is the directory of the Python package.
	Python string
	// Java is a class path from CompileBridge.
	Java string
	// Agents has Java's calls go through agents.
	Agents bool
	// Servers has the address of every machine that may run one of the cell's. Java learns of none by itself.
	Servers string
}

// hasFeeds reports whether its client can follow a subtree.
func (l Language) hasFeeds() bool { return l.Java == "" }

func (l Language) open(agents agentPlan) (library, error) {
	switch {
	case l.Python != "":
		return startPython(l.Python)
	case l.Java != "":
		return startJava(l, agents)
	}
	return goLibrary{}, nil
}

type goLibrary struct{}

func (goLibrary) close() error { return nil }

func (goLibrary) dial(ctx context.Context, r dialRequest) (client, error) {
	c, err := dialGo(ctx, r)
	if err != nil {
		return nil, err
	}
	return c, nil
}

func dialGo(ctx context.Context, r dialRequest, more ...bastion.Option) (goClient, error) {
	c, err := bastion.Dial(ctx, r.Cell, append(r.options(), more...)...)
	return goClient{c}, err
}

func (r dialRequest) options() []bastion.Option {
	return append(system.Terms{Zone: r.Zone}.Options(), bastion.WithDialer(r.connect), bastion.WithPlacement(r.Placement), bastion.WithLease(r.Lease))
}

func (r dialRequest) connect(ctx context.Context, addr string) (net.Conn, error) {
	var d net.Dialer
	if r.From.IsValid() {
		d.LocalAddr = &net.TCPAddr{IP: r.From.AsSlice()}
	}
	return d.DialContext(ctx, "tcp", addr)
}

type goClient struct{ *bastion.Client }

func (c goClient) lease() (bastion.State, time.Duration, func()) {
	state, left, changed := c.Lease()
	return state, left, func() { <-changed }
}

func (c goClient) cacheHits() uint64 { return c.Stats().Hits }

func (c goClient) read(ctx context.Context, kind record.Kind, path string) (answer, error) {
	state, _, changed := c.Lease()
	a, err := c.ask(ctx, kind, path)
	select {
	case <-changed:
	default:
		a.Unconfirmed = state != bastion.Safe
	}
	return a, err
}

func (c goClient) ask(ctx context.Context, kind record.Kind, path string) (answer, error) {
	read := c.Read
	switch kind {
	case record.List:
		listing, err := c.List(ctx, path)
		return answer{Revision: listing.Version, Names: strings.Join(listing.Names(), "")}, err
	case record.Stat:
		stat, err := c.Stat(ctx, path)
		return answer{Revision: stat.Generation, Instance: stat.Instance, Sum: stat.Checksum}, err
	case record.Fetch:
		read = c.Fetch
	}
	f, err := read(ctx, path)
	if err != nil {
		return answer{}, err
	}
	return answer{Revision: f.Generation, Instance: f.Instance, Sum: xxhash.Sum64String(f.Data), Data: f.Bytes()}, nil
}

func (c goClient) commit(ctx context.Context, steps ...step) (uint64, error) {
	var ops []bastion.Op
	for _, s := range steps {
		ops = append(ops, s.op())
	}
	return c.Commit(ctx, ops...)
}

func (s step) op() bastion.Op {
	var options []bastion.WriteOption
	if s.Parents {
		options = append(options, bastion.Parents())
	}
	if s.Ephemeral {
		options = append(options, bastion.Ephemeral())
	}
	if s.IfGeneration != nil {
		options = append(options, bastion.IfGeneration(*s.IfGeneration))
	}
	if s.IfHeld != nil {
		options = append(options, bastion.IfHeld(*s.IfHeld))
	}
	switch s.Verb {
	case record.Delete:
		return bastion.OpDelete(s.Path, options...)
	case record.Write:
		return bastion.OpWrite(s.Path, s.Data, options...)
	case mkdir:
		return bastion.OpMkdir(s.Path, options...)
	}
	return bastion.OpCreate(s.Path, s.Data, options...)
}

func (c goClient) acquire(ctx context.Context, r lockRequest) (grant, error) {
	options := []bastion.LockOption{bastion.LockDelay(r.Delay)}
	if r.Shared {
		options = append(options, bastion.Shared())
	}
	acquire := c.TryAcquire
	if r.Wait {
		acquire = c.Acquire
	}
	lock, err := acquire(ctx, r.Path, options...)
	if err != nil {
		return nil, err
	}
	return lock, nil
}

func (c goClient) watch(kind record.Kind, path string) iter.Seq[bastion.Event] {
	watch := c.Watch
	if kind == record.ListEvent {
		watch = c.WatchChildren
	}
	return func(yield func(bastion.Event) bool) {
		w, err := watch(context.Background(), path)
		if err != nil {
			return
		}
		for e := range w.Events() {
			if !yield(e) {
				return
			}
		}
	}
}
