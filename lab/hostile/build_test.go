package hostile

// What the hostile tenant leaves in the cell. It uses the real library here, since all of this is well formed.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	largeFile = "/hostile/large"
	crowded   = "/hostile/lock"
	wideDir   = "/hostile/wide"
	fillDir   = "/hostile/fill"
)

var largest = noise(pb.MaxFile)

func noise(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// longPath returns a path of nearly 1,024 bytes, four levels below dir. Only its last level depends on n.
func longPath(dir string, n int) string {
	return fmt.Sprintf("%s%s/%0230d", dir, strings.Repeat("/"+strings.Repeat("x", 255), 3), n)
}

// list returns the contents of an ACL list.
func list(members, width int) []byte {
	var text []byte
	for i := range members {
		text = fmt.Appendf(text, "m%0*d\n", width-2, i)
	}
	return text
}

// each makes n calls, so many at a time, and returns the first error.
func each(n, atOnce int, call func(i int) error) error {
	var next atomic.Int64
	var first atomic.Pointer[error]
	var all sync.WaitGroup
	for range atOnce {
		all.Go(func() {
			for i := int(next.Add(1)) - 1; i < n && first.Load() == nil; i = int(next.Add(1)) - 1 {
				if err := call(i); err != nil {
					first.CompareAndSwap(nil, &err)
				}
			}
		})
	}
	all.Wait()
	if err := first.Load(); err != nil {
		return *err
	}
	return nil
}

// prepare opens 36 sessions, at every server in turn, and makes what the floods read.
func (a *attacker) prepare() error {
	ctx := context.Background()
	for i := range 36 {
		s, err := a.Caller.client(ctx, a.Cell.Processes[i%len(a.Cell.Processes)].Addr)
		if err != nil {
			return err
		}
		a.sessions = append(a.sessions, s)
	}
	s := a.sessions[0]
	_, err := s.Commit(ctx, bastion.OpWrite(largeFile, largest), bastion.OpWrite(crowded, nil),
		bastion.OpMkdir(wideDir), bastion.OpMkdir(longPath(fillDir, -1), bastion.Parents()))
	if err != nil {
		return err
	}
	return each(32, 4, func(i int) error {
		ops := make([]bastion.Op, pb.MaxOps)
		for j := range ops {
			ops[j] = bastion.OpCreate(fmt.Sprintf("%s/%0255d", wideDir, i*pb.MaxOps+j), nil)
		}
		return errOf(s.Commit(ctx, ops...))
	})
}

// build makes everything at once. Each quarter of the sessions will meet another end, so each has some of most things.
func (a *attacker) build() error {
	ctx := context.Background()
	return each(len(a.sessions), len(a.sessions), func(i int) error {
		switch s := a.sessions[i]; {
		case i == len(a.sessions)-1:
			return errors.Join(ephemeralLists(ctx, s), a.interests(ctx, s))
		case i%9 == 8:
			return errors.Join(ephemerals(ctx, s, i), a.interests(ctx, s))
		default:
			return a.claims(ctx, s)
		}
	})
}

// claims once made a lock's record too large to save, and a session's end take quadratic time.
func (a *attacker) claims(ctx context.Context, s *bastion.Client) error {
	return each(a.Claims, 128, func(int) error {
		return errOf(s.Acquire(ctx, crowded, bastion.Shared(), bastion.LockDelay(pb.MaxLockDelay)))
	})
}

// ephemeralLists once made their session's expiry an entry that no master could commit. The cell may refuse them.
func ephemeralLists(ctx context.Context, s *bastion.Client) error {
	members := list(1024, 8)
	return each(80, 8, func(i int) error {
		_, err := s.Create(ctx, longPath("/acl", i), members, bastion.Ephemeral(), bastion.Parents())
		if errors.Is(err, bastion.ErrLimit) {
			return nil
		}
		return err
	})
}

// ephemerals makes as many as a session may have.
func ephemerals(ctx context.Context, s *bastion.Client, session int) error {
	return each(1024/pb.MaxOps, 1, func(i int) error {
		ops := make([]bastion.Op, pb.MaxOps)
		for j := range ops {
			path := longPath(fmt.Sprint("/hostile/e", session), i*pb.MaxOps+j)
			ops[j] = bastion.OpCreate(path, largest[:256], bastion.Ephemeral(), bastion.Parents())
		}
		return errOf(s.Commit(ctx, ops...))
	})
}

func (a *attacker) interests(ctx context.Context, s *bastion.Client) error {
	dir := "/hostile/" + rand.Text()[:6]
	return each(a.Interests, 128, func(i int) error {
		for range 3 { // a client that reads many names once each asks for no interest
			if _, err := s.Read(ctx, longPath(dir, i)); !errors.Is(err, bastion.ErrNotFound) {
				return fmt.Errorf("reading an absent name: %w", err)
			}
		}
		return nil
	})
}

// fillCap takes all that it can of the cell's cap on memory, and then of the reserve beyond it.
// The largest lists come first, since they weigh most for their size.
func (a *attacker) fillCap() error {
	members := list(16384, 16)
	three := func(kind int, contents []byte, options ...bastion.WriteOption) func(int) []bastion.Op {
		return func(n int) (ops []bastion.Op) { // as many as may use the reserve at once
			for i := range 3 {
				ops = append(ops, bastion.OpCreate(longPath(fillDir, 9*n+3*kind+i), contents, options...))
			}
			return ops
		}
	}
	for _, ops := range []func(n int) []bastion.Op{
		func(n int) []bastion.Op { return []bastion.Op{bastion.OpCreate(fmt.Sprint("/acl/large", n), members)} },
		three(0, []byte("x")),
		three(1, nil),
		three(2, largest[:256], bastion.Ephemeral()),
	} {
		// Each session takes its turn, but for those that have all the ephemeral files that they may.
		create := func(n int) error { return errOf(a.sessions[n%4*9+n/4%8].Commit(context.Background(), ops(n)...)) }
		if err := each(32*1024/3, 16, create); !errors.Is(err, bastion.ErrLimit) || !strings.Contains(err.Error(), "the cell is full") {
			return fmt.Errorf("it did not meet the cap: %w", err)
		}
	}
	return nil
}

// closeSome closes the first quarter of the sessions, all at once.
func (a *attacker) closeSome() error {
	some := a.sessions[:len(a.sessions)/4]
	a.sessions = a.sessions[len(some):]
	return each(len(some), len(some), func(i int) error { return some[i].Shutdown(context.Background()) })
}
