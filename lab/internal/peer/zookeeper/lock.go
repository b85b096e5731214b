package zookeeper

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A lock is the manual's recipe for shared locks: a queue of ephemeral
// sequential children, each of which waits for the nearest ahead that excludes
// it. As in Curator, a name says whose it is, so that a create whose answer was
// lost can be found. The child's path is the sequencer, its czxid the number.

const (
	sharedMode, exclusiveMode = "read-", "write-"
	sequenceDigits            = 10
)

type claim struct {
	path string
	zxid int64
}

func (s *session) Acquire(ctx context.Context, lock string, shared, wait bool) (system.Lock, error) {
	mode := exclusiveMode
	if shared {
		mode = sharedMode
	}
	// A create that was abandoned half way would hold the lock for nobody, so
	// only the session's end stops it.
	c, err := s.enqueue(s.Context(), lock, fmt.Sprintf("%s%x-%d-", mode, s.conn.SessionID(), s.claims.Add(1)))
	if err != nil {
		return system.Lock{}, err
	}
	release := func(ctx context.Context) error {
		_, err := ask(ctx, s, func() (any, error) { return nil, s.conn.Delete(c.path, anyVersion) })
		if errors.Is(err, zk.ErrNoNode) {
			return nil
		}
		return err
	}
	if err := s.awaitTurn(ctx, c, shared, wait); err != nil {
		_ = release(s.Context()) // if it fails, the session is over and the child gone
		return system.Lock{}, err
	}
	return system.Lock{Sequencer: c.path, Number: uint64(c.zxid), Release: release}, nil
}

func (s *session) enqueue(ctx context.Context, lock, prefix string) (claim, error) {
	create := &zk.CreateRequest{Path: lock + "/" + prefix, Acl: anyone, Flags: zk.FlagEphemeralSequential}
	tried := false // each attempt has returned before the next is made
	return ask(ctx, s, func() (claim, error) {
		if tried {
			if c, err := s.find(lock, prefix); c.path != "" || err != nil {
				return c, err
			}
		}
		tried = true
		done, err := s.conn.Multi(create, stamp(create.Path))
		if err != nil {
			return claim{}, err
		}
		return claim{done[0].String, done[1].Stat.Mzxid}, nil
	})
}

func (s *session) find(lock, prefix string) (claim, error) {
	if _, err := s.conn.Sync(lock); err != nil {
		return claim{}, err
	}
	names, _, err := s.conn.Children(lock)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			exists, stat, err := s.conn.Exists(lock + "/" + name)
			if !exists {
				return claim{}, err
			}
			return claim{lock + "/" + name, stat.Czxid}, nil
		}
	}
	return claim{}, err
}

func (s *session) awaitTurn(ctx context.Context, c claim, shared, wait bool) error {
	lock, own := path.Split(c.path)
	for {
		names, err := ask(ctx, s, func() ([]string, error) {
			names, _, err := s.conn.Children(path.Clean(lock))
			return names, err
		})
		if err != nil {
			return err
		}
		switch ahead, queued := nearestRival(names, own, shared); {
		case !queued:
			s.End(bastion.ErrExpired) // only that takes the child away
			return s.Err()
		case ahead == "":
			return nil
		case !wait:
			return bastion.ErrBusy
		default:
			if err := s.awaitChange(ctx, lock+ahead); err != nil {
				return err
			}
		}
	}
}

func nearestRival(names []string, own string, shared bool) (ahead string, queued bool) {
	sequence := func(name string) string { return name[max(len(name)-sequenceDigits, 0):] }
	for _, name := range names {
		queued = queued || name == own
		excludes := !shared || strings.HasPrefix(name, exclusiveMode)
		if excludes && sequence(name) < sequence(own) && sequence(name) > sequence(ahead) {
			ahead = name
		}
	}
	return ahead, queued
}

// awaitChange returns when a node may be gone.
func (s *session) awaitChange(ctx context.Context, path string) error {
	news, err := ask(ctx, s, func() (<-chan zk.Event, error) {
		_, _, news, err := s.conn.GetW(path)
		return news, err
	})
	if errors.Is(err, zk.ErrNoNode) {
		return nil
	} else if err != nil {
		return err
	}
	select {
	case <-news: // also when the session ends
	case <-ctx.Done():
	}
	return s.Over(ctx)
}

func (s *session) Check(ctx context.Context, sequencer string) error {
	held, err := synced(ctx, s, func() (bool, error) {
		exists, _, err := s.conn.Exists(sequencer)
		return exists, err
	})
	if err == nil && !held {
		return bastion.ErrStale
	}
	return err
}
