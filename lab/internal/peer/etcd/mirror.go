package etcd

import (
	"context"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A mirror keeps one name in the cache current. Events carry the new value, so
// nothing is read twice.
type mirror struct {
	name peer.Name
	feed peer.Feed

	mu     sync.Mutex
	state  peer.State
	readAt int64           // the revision of the read; 0 until it is answered
	early  []*mvccpb.Event // those that came before then
}

// load is a peer.Loader.
func (s *session) load(ctx context.Context, name peer.Name, feed peer.Feed) (peer.State, error) {
	m := &mirror{name: name, feed: feed}
	cancel, err := s.subscribe(ctx, name, subscriber{events: m.hear, ended: feed.End})
	if err != nil {
		return peer.State{}, err
	}
	key, options := name.Path, []clientv3.OpOption(nil)
	if name.Dir {
		key, options = key+"/", append(options, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	}
	got, err := s.peek(ctx, key, options...)
	if err == nil && name.Dir && len(got.Kvs) == 0 {
		err = bastion.ErrNotFound
	}
	if err != nil {
		cancel()
		return peer.State{}, err
	}
	return m.begin(got), nil
}

func (m *mirror) child(kv *mvccpb.KeyValue) string {
	return strings.TrimPrefix(string(kv.Key), m.name.Path+"/")
}

func (m *mirror) begin(got *clientv3.GetResponse) peer.State {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.readAt = got.Header.Revision
	for _, kv := range got.Kvs {
		if !m.name.Dir {
			m.state.File = file(kv)
		} else if m.state.Version = uint64(m.readAt); m.child(kv) != "" {
			m.state.Children = append(m.state.Children, m.child(kv))
		}
	}
	m.apply(m.early)
	m.early = nil
	m.feed.Set(m.state)
	return m.state
}

func (m *mirror) hear(events []*mvccpb.Event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.readAt == 0 {
		m.early = append(m.early, events...)
		return
	}
	before := m.state.Version
	if m.apply(events); m.state.Version != before {
		m.feed.Set(m.state)
	}
}

func (m *mirror) apply(events []*mvccpb.Event) {
	for _, e := range events {
		switch exists := e.Type == mvccpb.PUT; {
		case e.Kv.ModRevision <= m.readAt:
		case m.name.Dir:
			m.relist(m.child(e.Kv), exists, e.Kv.ModRevision)
		case exists:
			m.state.File = file(e.Kv)
		default:
			m.state.File = system.File{}
		}
	}
}

func (m *mirror) relist(child string, exists bool, revision int64) {
	names := m.state.Children
	switch i, listed := slices.BinarySearch(names, child); {
	case exists == listed || child == "":
		return
	case exists:
		m.state.Children = slices.Concat(names[:i], []string{child}, names[i:])
	default:
		m.state.Children = slices.Concat(names[:i], names[i+1:])
	}
	m.state.Version = uint64(revision)
}
