package main

import (
	"context"
	"time"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tallowmere/bastion"
)

type bastionClient struct{ *bastion.Client }

func dialBastion(ctx context.Context, cell string) (system, error) {
	c, err := bastion.Dial(ctx, cell)
	return bastionClient{c}, err
}

func (c bastionClient) write(ctx context.Context, value []byte, paths ...string) error {
	var ops []bastion.Op
	for _, path := range paths {
		ops = append(ops, bastion.OpWrite(path, value, bastion.Parents()))
	}
	_, err := c.Commit(ctx, ops...)
	return err
}

func (c bastionClient) read(ctx context.Context) (uint64, error) {
	tree, err := c.ReadTree(ctx, root)
	return tree.Revision, err
}

func (c bastionClient) follow(ctx context.Context, revision uint64, got func(uint64, []byte) bool) error {
	for feed := c.Follow(root, revision); ; {
		commit, err := feed.Next(ctx)
		if err != nil || !got(commit.Revision, commit.Changes[0].File.Bytes()) {
			return err
		}
	}
}

type etcdClient struct{ *etcd.Client }

func dialEtcd(endpoints []string) (system, error) {
	c, err := etcd.New(etcd.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	return etcdClient{c}, err
}

func (c etcdClient) write(ctx context.Context, value []byte, paths ...string) error {
	if len(paths) == 1 {
		return c.put(ctx, paths[0], string(value))
	}
	var ops []etcd.Op
	for _, path := range paths {
		ops = append(ops, etcd.OpPut(path, string(value)))
	}
	_, err := c.Txn(ctx).Then(ops...).Commit()
	return err
}

// put sends a write until it is answered. One that went to a dead leader would by itself fail only after 7 s.
func (c etcdClient) put(ctx context.Context, key, value string) error {
	for timeout := time.Second; ctx.Err() == nil; timeout += time.Second {
		try, cancel := context.WithTimeout(ctx, timeout)
		_, err := c.Put(try, key, value)
		cancel()
		if err == nil {
			return nil
		}
	}
	return ctx.Err()
}

func (c etcdClient) read(ctx context.Context) (uint64, error) {
	all, err := c.Get(ctx, root, etcd.WithPrefix())
	if err != nil {
		return 0, err
	}
	return uint64(all.Header.Revision), nil
}

func (c etcdClient) follow(ctx context.Context, revision uint64, got func(uint64, []byte) bool) error {
	for batch := range c.Watch(ctx, root, etcd.WithPrefix(), etcd.WithRev(int64(revision)+1)) {
		if err := batch.Err(); err != nil {
			return err
		}
		for _, event := range batch.Events {
			if !got(uint64(event.Kv.ModRevision), event.Kv.Value) {
				return nil
			}
		}
	}
	return ctx.Err()
}
