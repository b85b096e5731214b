package etcd

import (
	"context"
	"fmt"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A lock is a queue of leased keys in order of creation, as in etcd's package
// concurrency. That has no shared mode, and one key for each session; here
// each claim has a key, under LOCK/shared/ or LOCK/exclusive/.

// A claim is a place in the queue, and its text is the sequencer.
type claim struct {
	key     string
	created int64
}

func parseSequencer(text string) (c claim, err error) {
	if _, err := fmt.Sscan(text, &c.key, &c.created); err != nil {
		return c, fmt.Errorf("%w: sequencer %q", bastion.ErrInvalid, text)
	}
	return c, nil
}

func (c claim) exists() clientv3.Cmp {
	return clientv3.Compare(clientv3.CreateRevision(c.key), "=", c.created)
}

func (s *session) Acquire(ctx context.Context, path string, shared, wait bool) (system.Lock, error) {
	queue, rivals := path+"/exclusive/", path+"/"
	if shared {
		queue, rivals = path+"/shared/", queue
	}
	c := claim{key: fmt.Sprintf("%s%x-%d", queue, s.lease, s.claims.Add(1))}
	release := func(ctx context.Context) error {
		_, err := s.repeat(ctx, clientv3.OpDelete(c.key))
		return err
	}
	conditions := []clientv3.Cmp{c.exists()}
	if !wait {
		// One transaction, where concurrency's TryLock would put and then delete.
		conditions = append(conditions, clientv3.Compare(clientv3.CreateRevision(rivals), "=", 0).WithPrefix())
	}
	var err error
	if c.created, err = s.enqueue(ctx, c.key, conditions); err == nil && c.created == 0 {
		return system.Lock{}, bastion.ErrBusy
	}
	if err == nil && wait {
		err = s.awaitTurn(ctx, c, rivals)
	}
	if err != nil {
		_ = release(s.Context()) // if it fails, the session is over, and the key will go with its lease
		return system.Lock{}, err
	}
	return system.Lock{Sequencer: fmt.Sprint(c.key, " ", c.created), Number: uint64(c.created), Release: release}, nil
}

// enqueue returns the revision at which this or an earlier attempt created the
// key, or 0 if none has.
func (s *session) enqueue(ctx context.Context, key string, conditions []clientv3.Cmp) (int64, error) {
	put := clientv3.OpPut(key, "", clientv3.WithLease(clientv3.LeaseID(s.lease)))
	done, err := s.repeat(ctx, clientv3.OpTxn(conditions, []clientv3.Op{put}, []clientv3.Op{clientv3.OpGet(key)}))
	if err != nil {
		return 0, err
	}
	if done.Txn().Succeeded {
		return done.Txn().Header.Revision, nil
	}
	if kvs := done.Txn().Responses[0].GetResponseRange().Kvs; len(kvs) > 0 {
		return kvs[0].CreateRevision, nil
	}
	return 0, nil
}

// awaitTurn waits for the nearest rival ahead, until there is none.
func (s *session) awaitTurn(ctx context.Context, c claim, rivals string) error {
	nearest := clientv3.OpGet(rivals, append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(c.created-1))...)
	for {
		done, err := s.repeat(ctx, clientv3.OpTxn([]clientv3.Cmp{c.exists()}, []clientv3.Op{nearest}, nil))
		if err != nil {
			return err
		}
		if !done.Txn().Succeeded {
			s.expire() // only the lease's end takes the key away
			return s.Err()
		}
		ahead := done.Txn().Responses[0].GetResponseRange().Kvs
		if len(ahead) == 0 {
			return nil
		}
		if err := s.awaitChange(ctx, string(ahead[0].Key)); err != nil {
			return err
		}
	}
}

// awaitChange returns when a key may be gone.
func (s *session) awaitChange(ctx context.Context, key string) error {
	news := make(chan struct{})
	signal := sync.OnceFunc(func() { close(news) })
	cancel, err := s.subscribe(ctx, peer.Name{Path: key}, subscriber{events: func([]*mvccpb.Event) { signal() }, ended: signal})
	if err != nil {
		return err
	}
	defer cancel()
	if got, err := s.peek(ctx, key); err != nil || len(got.Kvs) == 0 {
		return err
	}
	return s.Await(ctx, news)
}

func (s *session) Check(ctx context.Context, sequencer string) error {
	c, err := parseSequencer(sequencer)
	if err != nil {
		return err
	}
	got, err := s.get(ctx, c.key)
	if err == nil && (len(got.Kvs) == 0 || got.Kvs[0].CreateRevision != c.created) {
		return bastion.ErrStale
	}
	return err
}
