package etcd

import (
	"cmp"
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/system"
)

// A file is the key of its path, and its version is its ModRevision. A
// directory is the prefix of its path and a slash, which is also a key.

func file(kv *mvccpb.KeyValue) system.File {
	return system.File{Version: uint64(kv.ModRevision), Data: string(kv.Value)}
}

// get is a linearizable read.
func (s *session) get(ctx context.Context, key string) (*clientv3.GetResponse, error) {
	done, err := s.repeat(ctx, clientv3.OpGet(key))
	return done.Get(), err
}

// peek is a read of the member's own state.
func (s *session) peek(ctx context.Context, key string, options ...clientv3.OpOption) (got *clientv3.GetResponse, err error) {
	err = s.locally(ctx, func(ctx context.Context) (err error) {
		got, err = s.kv.Get(ctx, key, append(options, clientv3.WithSerializable())...)
		return err
	})
	return got, err
}

func found(got *clientv3.GetResponse, err error) (system.File, error) {
	if err != nil || len(got.Kvs) == 0 {
		return peer.Found(system.File{}, err)
	}
	return file(got.Kvs[0]), nil
}

func (s *session) Fetch(ctx context.Context, path string) (system.File, error) {
	return found(s.get(ctx, path))
}

func (s *session) Peek(ctx context.Context, path string) (system.File, error) {
	defer s.probeUntilDone()()
	return found(s.peek(ctx, path))
}

// do makes attempts at an operation, for as long as insist does.
func (s *session) do(ctx context.Context, op clientv3.Op, insist func(context.Context, func() error) error) (done clientv3.OpResponse, err error) {
	var refusal error
	err = insist(ctx, func() error {
		return s.attempt(ctx, func(ctx context.Context) (err error) {
			if done, err = s.kv.Do(ctx, op); isLeaseGone(err) {
				s.expire()
				refusal, err = bastion.ErrExpired, nil
			}
			return err
		})
	})
	return done, cmp.Or(err, refusal)
}

func (s *session) change(ctx context.Context, op clientv3.Op) (clientv3.OpResponse, error) {
	return s.do(ctx, op, s.Once)
}

// repeat is for operations that do no harm if they are done twice.
func (s *session) repeat(ctx context.Context, op clientv3.Op) (clientv3.OpResponse, error) {
	return s.do(ctx, op, s.Retry)
}

func (s *session) Write(ctx context.Context, path string, data []byte, how system.Write) (uint64, error) {
	put := clientv3.OpPut(path, string(data))
	if how.Ephemeral {
		put = clientv3.OpPut(path, string(data), clientv3.WithLease(clientv3.LeaseID(s.lease)))
	}
	switch {
	case how.IfHeld != "":
		held, err := parseSequencer(how.IfHeld)
		if err != nil {
			return 0, err
		}
		return s.writeIf(ctx, held.exists(), put, bastion.ErrStale)
	case how.Swap:
		return s.writeIf(ctx, clientv3.Compare(clientv3.ModRevision(path), "=", int64(how.Expected)), put, bastion.ErrConflict)
	}
	done, err := s.change(ctx, put)
	if err != nil {
		return 0, err
	}
	return uint64(done.Put().Header.Revision), nil
}

func (s *session) writeIf(ctx context.Context, condition clientv3.Cmp, put clientv3.Op, refusal error) (uint64, error) {
	done, err := s.change(ctx, clientv3.OpTxn([]clientv3.Cmp{condition}, []clientv3.Op{put}, nil))
	switch {
	case err != nil:
		return 0, err
	case !done.Txn().Succeeded:
		return 0, refusal
	}
	return uint64(done.Txn().Header.Revision), nil
}

func (s *session) Delete(ctx context.Context, path string) (uint64, error) {
	done, err := s.change(ctx, clientv3.OpDelete(path))
	switch {
	case err != nil:
		return 0, err
	case done.Del().Deleted == 0:
		return 0, bastion.ErrNotFound
	}
	return uint64(done.Del().Header.Revision), nil
}

func (s *session) Mkdir(ctx context.Context, path string) error {
	_, err := s.repeat(ctx, clientv3.OpPut(path+"/", ""))
	return err
}
