package main

import (
	"context"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/testbed"
)

type goClient struct {
	*bastion.Client
	ctx context.Context
}

func addresses(s *testbed.Servers) string { return strings.Join(s.ClientAddrs(), ",") }

func dialGo(ctx context.Context, s *testbed.Servers, _ int) (any, error) {
	c, err := bastion.Dial(ctx, addresses(s))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	return goClient{c, ctx}, nil
}

func (c goClient) cached(path string) (string, error) {
	f, err := c.Read(c.ctx, path)
	return f.Data, err
}

func (c goClient) read(path string) (string, error) {
	f, err := c.Fetch(c.ctx, path)
	return f.Data, err
}

func (c goClient) write(path, value string) error {
	_, err := c.Write(c.ctx, path, []byte(value), bastion.Parents())
	return err
}

func (c goClient) list(dir string) (names []string, _ error) {
	for entry, err := range c.Entries(c.ctx, dir) {
		if err != nil {
			return nil, err
		}
		names = append(names, entry.Name)
	}
	return names, nil
}

func (c goClient) withLock(path string, held func()) error {
	lock, err := c.Acquire(c.ctx, path, bastion.CreateIfAbsent())
	if err != nil {
		return err
	}
	held()
	return lock.Release(c.ctx)
}

func (c goClient) watch(path string) (stream, error) {
	w, err := c.Watch(c.ctx, path)
	if err != nil {
		return nil, err
	}
	<-w.Events()
	return func() (string, error) { return (<-w.Events()).File.Data, w.Err() }, nil
}

func (c goClient) tree(dir string) (values []string, _ error) {
	tree, err := c.ReadTree(c.ctx, dir)
	for _, f := range tree.All() {
		if !f.Dir {
			values = append(values, f.Data)
		}
	}
	return values, err
}

func (c goClient) follow(path string) (stream, error) {
	tree, err := c.ReadTree(c.ctx, path)
	if err != nil {
		return nil, err
	}
	feed := c.Follow(path, tree.Revision)
	return func() (string, error) {
		commit, err := feed.Next(c.ctx)
		if err != nil {
			return "", err
		}
		return commit.Changes[0].File.Data, nil
	}, nil
}
