package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/history"
	"github.com/tallowmere/bastion/internal/server/storage"
	"github.com/tallowmere/bastion/internal/server/tuning"
)

const minCacheLease = 100 * time.Millisecond

// A Member is one replica of a cell.
type Member struct{ Name, Addr string }

// Config is what a replica is started with. A zero duration means the default.
type Config struct {
	Cell, Name string
	// Members lists the replicas, this one included. Once the data directory
	// has a list of its own that one counts, unless this replica has moved.
	Members []Member
	// RequireProof and BadDisks are used only by Found: see consensus.FoundOptions.
	RequireProof bool
	BadDisks     *int
	// Ancestors is used only by FoundWith: the lineage of the backup that is being restored.
	Ancestors []uint64
	// FormerAddrs, likewise, is where that backup's members were.
	FormerAddrs []string
	Dir         string
	Listen      string // by default, this member's address
	// WitnessDir is a directory in a tmpfs, for the record that lets a restarted process count at once.
	// By default it is one in /dev/shm.
	WitnessDir string
	// Credentials put every connection in TLS. Without them it runs in the clear.
	Credentials *trust.Credentials

	SessionLease, CacheLease, Grace time.Duration
	ElectionTimeout                 time.Duration
	// LeaseBounds limit the session lease that a session may choose in place of SessionLease.
	LeaseBounds master.LeaseBounds

	// Zone is the one that it is in, in lower case, or empty.
	Zone string
	// RaiseAfter is for how long after its start it keeps the cell from raising its version unasked: see node.RaiseNever.
	RaiseAfter time.Duration

	// LogBytes is how much of the log is kept for a replica that falls behind.
	LogBytes int
	// ContentsBytes is how much of the files' contents is kept in memory once it is in the store.
	ContentsBytes int
	// HistoryMiB and HistoryAge bound the history. Zero is history.DefaultBytes, or history.DefaultAge.
	HistoryMiB uint32
	HistoryAge time.Duration
	// MemoryBytes is the memory that the replica may count on. By default the system is asked.
	MemoryBytes int

	Logger *slog.Logger

	standby bool   // see standby.go
	fs      vfs.FS // unless nil, the disk that a test has put in place of the real one
}

// complete fills in the defaults, and says what is wrong with the rest.
func (c *Config) complete() error {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.WitnessDir = cmp.Or(c.WitnessDir, storage.DefaultWitnessDir())
	c.SessionLease = cmp.Or(c.SessionLease, pb.DefaultSessionLease)
	c.CacheLease = cmp.Or(c.CacheLease, min(pb.DefaultCacheLease, c.SessionLease/3))
	c.Grace = cmp.Or(c.Grace, pb.DefaultGrace)
	c.MemoryBytes = cmp.Or(c.MemoryBytes, tuning.Memory())
	switch {
	case c.Cell == "" || c.Name == "" || c.Dir == "":
		return errors.New("a replica needs the cell's name, its own name, and a data directory")
	case c.self() == Member{}:
		return fmt.Errorf("replica %q is not among the members; add it to the list", c.Name)
	case c.CacheLease < minCacheLease || c.CacheLease > c.SessionLease:
		return fmt.Errorf("the cache lease (%v) must be between %v and the session lease (%v)", c.CacheLease, minCacheLease, c.SessionLease)
	case c.SessionLease > pb.MaxSessionLease: // mutant:R1-complete
		return fmt.Errorf("the session lease (%v) may be at most %v, which is what a restored cell waits for", c.SessionLease, pb.MaxSessionLease)
	case c.CacheLease > pb.MaxCacheLease:
		return fmt.Errorf("the cache lease (%v) may be at most %v, which is what a restored cell waits for", c.CacheLease, pb.MaxCacheLease)
	case c.ContentsBytes < 0:
		return errors.New("the cache of contents must not have a negative size")
	case c.HistoryMiB != 0 && c.HistoryMiB < history.MinBytes>>20, c.HistoryAge != 0 && c.HistoryAge < time.Second:
		return fmt.Errorf("the history must be allowed at least %d MiB, and a second", history.MinBytes>>20)
	case c.Grace < 0:
		return fmt.Errorf("the grace period (%v) must not be negative", c.Grace)
	}
	if err := c.completeLeaseBounds(); err != nil {
		return err
	}
	for i, m := range c.Members {
		if _, err := address.Parse(m.Addr); err != nil {
			return fmt.Errorf("member %q: %w", m.Name, err)
		}
		if slices.ContainsFunc(c.Members[:i], func(o Member) bool { return o.Name == m.Name || o.Addr == m.Addr }) {
			return fmt.Errorf("member %s=%s has the name or address of another", m.Name, m.Addr)
		}
	}
	return c.Credentials.CheckReplica(c.Cell, c.Name)
}

func (c *Config) completeLeaseBounds() error {
	b := &c.LeaseBounds
	if b.Max > pb.MaxSessionLease { // mutant:own-lease-completeLeaseBounds
		return fmt.Errorf("the longest session lease (%v) may be at most %v, which is what a restored cell waits for", b.Max, pb.MaxSessionLease)
	}
	b.MinGrace = cmp.Or(b.MinGrace, pb.MinGrace)
	b.Min = cmp.Or(b.Min, min(pb.DefaultMinSessionLease, c.SessionLease))
	b.Max = cmp.Or(b.Max, max(pb.DefaultMaxSessionLease, c.SessionLease))
	if b.Min < minCacheLease || b.Min > c.SessionLease || b.Max < c.SessionLease {
		return fmt.Errorf("the session lease (%v) must be between the shortest (%v) and the longest (%v) that a session may choose, and none may be under %v",
			c.SessionLease, b.Min, b.Max, minCacheLease)
	}
	return nil
}

func (c *Config) self() Member {
	if i := slices.IndexFunc(c.Members, func(m Member) bool { return m.Name == c.Name }); i >= 0 {
		return c.Members[i]
	}
	return Member{}
}

// ListenAddr returns where the replica will listen.
func (c *Config) ListenAddr() string { return cmp.Or(c.Listen, c.self().Addr) }

func (c *Config) budget() budget.Server { return budget.Replica(c.MemoryBytes) }

func (c *Config) contentsLimits() state.ContentsLimits {
	return state.ContentsLimits{
		Inline:  state.DefaultContentsLimits.Inline,
		Recent:  cmp.Or(c.ContentsBytes, c.budget().RecentContents()),
		Changes: c.budget().RecentChanges(),
	}
}

func (c *Config) leases() *pb.Leases {
	return &pb.Leases{Session: int64(c.SessionLease), Cache: int64(c.CacheLease), Grace: int64(c.Grace)}
}

func (c *Config) seeds() []*pb.Address {
	seeds := make([]*pb.Address, len(c.Members))
	for i, m := range c.Members {
		seeds[i] = &pb.Address{Name: m.Name, Addr: m.Addr}
	}
	return seeds
}
