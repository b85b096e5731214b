package main

import (
	"context"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"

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

func (c bastionClient) follow(ctx context.Context, revision uint64, got func([]byte) bool) error {
	for feed := c.Follow(root, revision); ; {
		commit, err := feed.Next(ctx)
		if err != nil || !got(commit.Changes[0].File.Bytes()) {
			return err
		}
	}
}

type etcdClient struct{ *etcd.Client }

func dialEtcd(endpoints string) (system, error) {
	c, err := etcd.New(etcd.Config{Endpoints: strings.Split(endpoints, ",")})
	return etcdClient{c}, err
}

func (c etcdClient) write(ctx context.Context, value []byte, paths ...string) error {
	if len(paths) == 1 {
		_, err := c.Put(ctx, paths[0], string(value))
		return err
	}
	var ops []etcd.Op
	for _, path := range paths {
		ops = append(ops, etcd.OpPut(path, string(value)))
	}
	_, err := c.Txn(ctx).Then(ops...).Commit()
	return err
}

func (c etcdClient) read(ctx context.Context) (uint64, error) {
	all, err := c.Get(ctx, root, etcd.WithPrefix())
	if err != nil {
		return 0, err
	}
	return uint64(all.Header.Revision), nil
}

func (c etcdClient) follow(ctx context.Context, revision uint64, got func([]byte) bool) error {
	for batch := range c.Watch(ctx, root, etcd.WithPrefix(), etcd.WithRev(int64(revision)+1)) {
		if err := batch.Err(); err != nil {
			return err
		}
		for _, event := range batch.Events {
			if !got(event.Kv.Value) {
				return nil
			}
		}
	}
	return ctx.Err()
}
