package bastion

import (
	"context"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// Stat is a node's metadata. Its numbers are revisions of the whole cell: they
// rise with each change, by more than one, and never repeat. The lock's
// generation is not here, since it is never cached; see Client.LockInfo.
type Stat struct {
	Dir       bool
	Ephemeral bool

	Instance      uint64 // when the node was created
	Generation    uint64 // when its contents were last written
	ACLGeneration uint64 // when its ACL was last set
	Checksum      uint64 // XXH64 of a file's contents
	Size          int
	ACL           ACL

	// When it was made, and when and by which principal its contents were last written.
	// What was done before the cell had version 5 has neither time nor writer.
	Created, Modified Timestamp
	Writer            string
}

// A Timestamp is milliseconds since 1970 by the master's clock, or 0 if the time was not
// recorded. Clocks can be wrong, so to put changes in order compare their generations.
type Timestamp int64

// Time returns the zero Time for 0.
func (t Timestamp) Time() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t))
}

// String gives the time in UTC, as in RFC 3339, or else "not recorded".
func (t Timestamp) String() string {
	if t == 0 {
		return "not recorded"
	}
	return t.Time().UTC().Format("2006-01-02T15:04:05.000Z")
}

// A File is a node's contents and metadata at one moment.
type File struct {
	Stat
	// Data is a string so that the cache can share it, safely and for free.
	Data string
}

// Bytes returns a copy of the contents.
func (f File) Bytes() []byte { return []byte(f.Data) }

// Read returns a whole file, from the cache if it is there. It is never out of
// date. That a name is absent is cached too, so it is cheap to ask again.
// A client that reads many names once each caches only those that recur.
func (c *Client) Read(ctx context.Context, path string) (File, error) {
	a, err := c.lookup(ctx, path, false)
	return file(path, a, err)
}

// Stat is Read without the contents, and works on directories too.
func (c *Client) Stat(ctx context.Context, path string) (Stat, error) {
	a, err := c.lookup(ctx, path, true)
	if err != nil {
		return Stat{}, err
	}
	return node(a).Stat, nil
}

// Fetch is Read without the cache. Use it for a file that is read once, or is
// about to be written, so that writers need not wait for this client.
func (c *Client) Fetch(ctx context.Context, path string) (File, error) {
	if err := pb.CheckPath(path); err != nil {
		return File{}, err
	}
	a, err := c.fetch(ctx, &pb.Read{Name: path})
	return file(path, a, err)
}

func (c *Client) lookup(ctx context.Context, path string, statOnly bool) (*session.Answer, error) {
	if _, listing := name.Parse(path); !listing {
		if a := c.cached(path, statOnly); a != nil {
			return a, a.Err
		}
	}
	if err := pb.CheckPath(path); err != nil {
		return nil, err
	}
	return c.fill(ctx, path, statOnly)
}

// cached is all that a cache hit does.
func (c *Client) cached(name string, statOnly bool) *session.Answer {
	c.driver.mu.Lock()
	defer c.driver.mu.Unlock()
	now := clock.NowAgainst(c.driver.session.CacheUntil())
	if c.driver.hasMissedStep() {
		return nil
	}
	if a := c.driver.session.CachedUnderLease(now, name, statOnly); a != nil {
		return a
	}
	return c.driver.session.Cached(clock.Now(), name, statOnly)
}

func (c *Client) fill(ctx context.Context, name string, statOnly bool) (*session.Answer, error) {
	return present(call(ctx, c, func(now clock.Instant, done func(*session.Answer, error)) *session.Call {
		return c.driver.session.Read(now, name, statOnly, done)
	}))
}

func (c *Client) fetch(ctx context.Context, r *pb.Read) (*session.Answer, error) {
	return present(call(ctx, c, func(now clock.Instant, done func(*session.Answer, error)) *session.Call {
		return c.driver.session.Fetch(now, r, done)
	}))
}

// present turns the answer that a name is absent into an error.
func present(a *session.Answer, err error) (*session.Answer, error) {
	if err != nil {
		return nil, err
	}
	return a, a.Err
}

func file(path string, a *session.Answer, err error) (File, error) {
	if err != nil {
		return File{}, err
	}
	if a.Node.Dir {
		return File{}, pb.Errorf(pb.Code_IS_DIR, "%s is a directory", path)
	}
	return node(a), nil
}

func node(a *session.Answer) File {
	n := &a.Node
	return File{
		Stat: Stat{
			Dir: n.Dir, Ephemeral: n.Ephemeral,
			Instance: n.Instance, Generation: n.Generation, ACLGeneration: n.ACLGeneration,
			Checksum: n.Checksum, Size: int(n.Size), ACL: n.ACL,
			Created: Timestamp(n.Created), Modified: Timestamp(n.Modified), Writer: n.Writer,
		},
		Data: n.Data,
	}
}
