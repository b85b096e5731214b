package etcd

import (
	"context"
	"errors"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallowmere/bastion/lab/internal/peer"
)

// Every watch begins at the member's present revision, and is followed by a
// read. One that began in the past, as clientv3's do when they resume, would
// have the member search its history: after a failover, for every watch at once.

// A subscriber hears of a watch. Neither function may block.
type subscriber struct {
	events func([]*mvccpb.Event)
	ended  func()
}

type watch struct {
	subscriber
	created chan struct{}
}

// A watchStream carries all of a session's watches, until its connection fails.
type watchStream struct {
	opened, broken chan struct{}
	stream         pb.Watch_WatchClient // once opened
	sending        sync.Mutex

	// These are guarded by session.mu.
	watches map[int64]watch
	lastID  int64
}

var errBroken = errors.New("the stream of watches broke")

// subscribe returns once the member is watching a name.
func (s *session) subscribe(ctx context.Context, name peer.Name, to subscriber) (cancel func(), err error) {
	err = s.locally(ctx, func(ctx context.Context) error {
		w := watch{to, make(chan struct{})}
		ws, id := s.register(w)
		cancel = func() { s.unregister(ws, id) }
		create := &pb.WatchCreateRequest{WatchId: id, Key: []byte(name.Path)}
		if name.Dir {
			create.Key, create.RangeEnd = []byte(name.Path+"/"), []byte(clientv3.GetPrefixRangeEnd(name.Path+"/"))
		}
		err := ws.await(ctx, ws.opened)
		if err == nil {
			ws.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
			err = ws.await(ctx, w.created)
		}
		if err != nil {
			cancel()
		}
		return err
	})
	return cancel, err
}

func (s *session) register(w watch) (*watchStream, int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.watches == nil {
		s.watches = &watchStream{opened: make(chan struct{}), broken: make(chan struct{}), watches: map[int64]watch{}}
		go s.receive(s.watches)
	}
	ws := s.watches
	ws.lastID++
	ws.watches[ws.lastID] = w
	return ws, ws.lastID
}

func (s *session) unregister(ws *watchStream, id int64) {
	s.mu.Lock()
	delete(ws.watches, id)
	s.mu.Unlock()
	select {
	case <-ws.opened:
		ws.send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	default:
	}
}

func (ws *watchStream) send(request *pb.WatchRequest) {
	ws.sending.Lock()
	defer ws.sending.Unlock()
	_ = ws.stream.Send(request) // receive meets the error too
}

func (ws *watchStream) await(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ws.broken:
		return errBroken
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *session) receive(ws *watchStream) {
	var err error
	if ws.stream, err = pb.NewWatchClient(s.conn).Watch(s.Context()); err == nil {
		close(ws.opened)
		for news, err := ws.stream.Recv(); err == nil; news, err = ws.stream.Recv() {
			s.deliver(ws, news)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watches = nil
	close(ws.broken)
	for _, w := range ws.watches {
		w.ended()
	}
}

func (s *session) deliver(ws *watchStream, news *pb.WatchResponse) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch w, ok := ws.watches[news.WatchId]; {
	case !ok:
	case news.Canceled:
		delete(ws.watches, news.WatchId)
		w.ended()
	case news.Created:
		close(w.created)
	default:
		w.events(news.Events)
	}
}
