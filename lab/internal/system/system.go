// Package system is all that the lab knows of a system under test.
//
// Whatever the system, its answers are put in Bastion's words: errors wrap
// those of package bastion, and versions and sequencer numbers come from one
// rising counter.
package system

import (
	"context"
	"fmt"
	"iter"
	"net"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/check"
)

// A System is a coordination service: its servers and its client library.
type System interface {
	cell.Commands
	// Dial opens a session with some of the addresses, on connections from dial.
	// It fails if the terms cannot be granted.
	Dial(ctx context.Context, addrs []string, dial Dialer, terms Terms) (Session, error)
	// Master asks one server who is master, by name or by address. That is
	// empty if the server does not know.
	Master(ctx context.Context, addr string) (name string, epoch uint64, err error)
	// Timeouts returns those of a session that asks for a lease, which may be zero.
	Timeouts(lease time.Duration) Timeouts
	Traits() Traits
}

// A Logged system can say how much of the log a replica has applied.
type Logged interface {
	Applied(ctx context.Context, replica cell.Node) (index uint64, err error)
}

// Traits are the ways in which a system differs from Bastion.
type Traits struct {
	// Peer is set for another project's servers. They have no proxies, their
	// disks are not slowed, and they do not dial from their own addresses.
	Peer bool
	// SessionBuffers is how many bytes another project's client library sets aside for each session, if that is much.
	SessionBuffers int
	// Packed is set if the sessions are PackedSessions.
	Packed bool
	check.Allowances
}

// PeerClients reports whether the clients are another project's, whoever's the servers are.
func (t Traits) PeerClients() bool { return t.Peer || t.SessionBuffers > 0 }

// ErrTryAgain is an unknown outcome from a system that cannot tell a repeated
// change from a new one. Its users send another.
var ErrTryAgain = fmt.Errorf("%w, and it may be tried again", bastion.ErrUnknownOutcome)

// A Dialer makes a connection.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// Terms are what a session asks for. Zero is the system's default.
type Terms struct {
	Lease, Grace time.Duration
	Zone         string
	// Herd asks to be the principal that herds are, if the system has principals.
	Herd bool
	// Principal asks likewise to be the one of this number, unless it is zero.
	Principal int
}

// NameInClear returns the principal that a session claims to be in a cell without TLS, or "" if it claims none.
func (terms Terms) NameInClear() string {
	switch {
	case terms.Herd:
		return HerdName
	case terms.Principal != 0:
		return fmt.Sprint(clientPrefix, terms.Principal)
	}
	return ""
}

// Check returns an error unless a session has been granted what it asked for.
func (terms Terms) Check(lease, grace time.Duration) error {
	if terms.Lease != 0 && lease != terms.Lease {
		return fmt.Errorf("the cell grants a lease of %v, not %v", lease, terms.Lease)
	}
	if terms.Grace != 0 && grace != terms.Grace {
		return fmt.Errorf("the cell grants a grace period of %v, not %v", grace, terms.Grace)
	}
	return nil
}

// Timeouts are a session's, on a system with its shipped defaults.
type Timeouts struct {
	Lease   time.Duration // of a session
	Renewal time.Duration // between renewals of it
	Grace   time.Duration // that a failover adds to it
	Cache   time.Duration // the cache lease; zero if the system has none
}

// CacheLeft returns what is left of the cache lease when so much is of the session's. Both count from the same KeepAlive.
func (t Timeouts) CacheLeft(sessionLeft time.Duration) time.Duration {
	return sessionLeft - clock.LessDrift(t.Lease) + clock.LessDrift(t.Cache)
}

// A Session is one client. It is safe for concurrent use.
//
// Given a context that has ended, Read and List answer from the cache, or else
// fail at once and ask nothing.
type Session interface {
	Read(ctx context.Context, path string) (File, error)  // through the cache
	Fetch(ctx context.Context, path string) (File, error) // past it
	// Peek is the read before a swap, which will find out if it was behind.
	Peek(ctx context.Context, path string) (File, error)
	List(ctx context.Context, dir string) (version uint64, names iter.Seq[string], err error)
	// Follow tells of the events of a file, or of a directory's children: first the present
	// state, and then changes until the session ends. They come one at a time, and tell must not wait.
	Follow(ctx context.Context, path string, children bool, tell func(File)) error

	Write(ctx context.Context, path string, data []byte, how Write) (revision uint64, err error)
	Delete(ctx context.Context, path string) (revision uint64, err error)
	Mkdir(ctx context.Context, path string) error // with its parents

	Acquire(ctx context.Context, path string, shared, wait bool) (Lock, error)
	Check(ctx context.Context, sequencer string) error

	// SafeFor returns how long the library vouches that the session will last.
	SafeFor() time.Duration
	// AwaitSafe waits until the session is out of jeopardy, either way.
	AwaitSafe(ctx context.Context) error
	// Err is non-nil once the session is over.
	Err() error
	Stats() Stats
	Close(ctx context.Context) error
	// Abandon stops the client without a word to the servers.
	Abandon()
}

// A BatchFollower is a Session that can begin to Follow several files in one round trip. It follows all or none.
type BatchFollower interface {
	FollowAll(ctx context.Context, paths []string, tells []func(File)) error
}

// A File is one version of a file. In an event, version 0 is its absence.
type File struct {
	Version uint64
	Data    string
}

// A Write qualifies a write, in one way at most.
type Write struct {
	Ephemeral bool
	Swap      bool   // only if the generation is Expected
	Expected  uint64 // 0 is absent
	IfHeld    string // only while this sequencer is valid
}

// A Lock is a grant.
type Lock struct {
	Sequencer string
	Number    uint64
	Release   func(context.Context) error
}

// Stats count what a session's cache has done.
type Stats struct {
	Hits, Misses, Invalidations uint64

	Voided      uint64 // times that all of it was distrusted
	Revalidated uint64 // entries that were then asked after
}

// Add adds other to s.
func (s *Stats) Add(other Stats) {
	s.Hits += other.Hits
	s.Misses += other.Misses
	s.Invalidations += other.Invalidations
	s.Voided += other.Voided
	s.Revalidated += other.Revalidated
}
