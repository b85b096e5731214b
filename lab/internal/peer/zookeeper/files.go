package zookeeper

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A file's version is its mzxid, and a listing's is its pzxid.

const anyVersion = -1

var anyone = zk.WorldACL(zk.PermAll)

type revision struct {
	path string
	zxid uint64
}

type node struct {
	system.File
	version int32
}

func newNode(data []byte, stat *zk.Stat, err error) (node, error) {
	if err != nil {
		return node{}, err
	}
	return node{system.File{Version: uint64(stat.Mzxid), Data: string(data)}, stat.Version}, nil
}

func translate(err error) error {
	if errors.Is(err, zk.ErrNoNode) {
		return bastion.ErrNotFound
	}
	return err
}

// load is a peer.Loader. A watch fires once, and session.hear then invalidates.
func (s *session) load(ctx context.Context, name peer.Name, feed peer.Feed) (peer.State, error) {
	read := s.watchFile
	if name.Dir {
		read = s.watchChildren
	}
	state, err := ask(ctx, s, func() (peer.State, error) { return read(name.Path) })
	if err == nil {
		feed.Set(state)
	}
	return state, translate(err)
}

func (s *session) watchFile(path string) (peer.State, error) {
	for {
		data, stat, _, err := s.conn.GetW(path)
		if !errors.Is(err, zk.ErrNoNode) {
			n, err := newNode(data, stat, err)
			return peer.State{File: n.File}, err
		}
		if exists, _, _, err := s.conn.ExistsW(path); !exists {
			return peer.State{}, err
		}
	}
}

func (s *session) watchChildren(dir string) (peer.State, error) {
	names, stat, _, err := s.conn.ChildrenW(dir)
	if err != nil {
		return peer.State{}, err
	}
	slices.Sort(names)
	return peer.State{File: system.File{Version: uint64(stat.Pzxid)}, Children: names}, nil
}

func (s *session) exists(ctx context.Context, path string) (bool, error) {
	return ask(ctx, s, func() (bool, error) {
		exists, _, err := s.conn.Exists(path)
		return exists, err
	})
}

// synced makes a read after the server has caught up with its leader.
func synced[T any](ctx context.Context, s *session, read func() (T, error)) (T, error) {
	return ask(ctx, s, func() (none T, err error) {
		if _, err := s.conn.Sync("/"); err != nil {
			return none, err
		}
		return read()
	})
}

func (s *session) Fetch(ctx context.Context, path string) (system.File, error) {
	n, err := synced(ctx, s, func() (node, error) { return newNode(s.conn.Get(path)) })
	return n.File, translate(err)
}

func (s *session) Peek(ctx context.Context, path string) (system.File, error) {
	n, err := ask(ctx, s, func() (node, error) { return newNode(s.conn.Get(path)) })
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.peeked[revision{path, n.Version}] = n.version
	}
	return n.File, translate(err)
}

// stamp is added to a creation or a deletion, whose zxid the library would not
// tell. It is a write of no bytes to the parent, in the same transaction.
func stamp(name string) *zk.SetDataRequest {
	return &zk.SetDataRequest{Path: path.Dir(name), Version: anyVersion}
}

// commit makes one attempt at some operations, of which the last is a write,
// and returns their zxid or the reason for refusing them.
func (s *session) commit(ctx context.Context, ops ...any) (zxid uint64, err error) {
	var a answer[[]zk.MultiResponse]
	if err := s.Once(ctx, func() (err error) {
		a, err = attempt(ctx, s, func() ([]zk.MultiResponse, error) { return s.multi(ops) })
		return err
	}); err != nil {
		return 0, err
	}
	if _, guarded := ops[0].(*zk.CheckVersionRequest); guarded && a.no != nil && a.value[0].Error != nil {
		return 0, bastion.ErrStale
	}
	if a.no != nil {
		return 0, a.no
	}
	return uint64(a.value[len(ops)-1].Stat.Mzxid), nil
}

// multi sends a lone write as itself, which costs the servers less.
func (s *session) multi(ops []any) ([]zk.MultiResponse, error) {
	if set, ok := ops[0].(*zk.SetDataRequest); ok && len(ops) == 1 {
		stat, err := s.conn.Set(set.Path, set.Data, set.Version)
		return []zk.MultiResponse{{Stat: stat}}, err
	}
	return s.conn.Multi(ops...)
}

func (s *session) Write(ctx context.Context, path string, data []byte, how system.Write) (uint64, error) {
	set := &zk.SetDataRequest{Path: path, Data: data, Version: anyVersion}
	create := &zk.CreateRequest{Path: path, Data: data, Acl: anyone}
	var guard []any
	if how.IfHeld != "" {
		guard = []any{&zk.CheckVersionRequest{Path: how.IfHeld, Version: anyVersion}}
	}
	// There is no put: whichever of these is refused, the other is tried.
	first, second := slices.Concat(guard, []any{set}), slices.Concat(guard, []any{create, stamp(path)})
	switch {
	case how.Swap && how.Expected == 0:
		return s.swap(ctx, second)
	case how.Swap:
		s.mu.Lock()
		set.Version = s.peeked[revision{path, how.Expected}]
		s.mu.Unlock()
		return s.swap(ctx, first)
	case how.Ephemeral:
		create.Flags, first, second = zk.FlagEphemeral, second, first
	}
	for ; ; first, second = second, first {
		if zxid, err := s.commit(ctx, first...); err == nil || !isAnswer(err) {
			return zxid, err
		}
	}
}

func (s *session) swap(ctx context.Context, ops []any) (uint64, error) {
	zxid, err := s.commit(ctx, ops...)
	if err != nil && isAnswer(err) {
		err = bastion.ErrConflict
	}
	return zxid, err
}

func (s *session) Delete(ctx context.Context, path string) (uint64, error) {
	zxid, err := s.commit(ctx, &zk.DeleteRequest{Path: path, Version: anyVersion}, stamp(path))
	return zxid, translate(err)
}

func (s *session) Mkdir(ctx context.Context, dir string) error {
	_, err := ask(ctx, s, func() (string, error) { return s.conn.Create(dir, nil, 0, anyone) })
	switch {
	case errors.Is(err, zk.ErrNodeExists):
		return nil
	case errors.Is(err, zk.ErrNoNode):
		if err = s.Mkdir(ctx, path.Dir(dir)); err == nil {
			err = s.Mkdir(ctx, dir)
		}
	}
	return err
}
