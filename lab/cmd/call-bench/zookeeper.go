package main

import (
	"context"
	"errors"
	"io"
	"log"
	"path"
	"time"

	"github.com/go-zookeeper/zk"

	"github.com/tallowmere/bastion/lab/internal/testbed"
)

// zkClient reads as ZooKeeper's users do, without a sync, so its answers may be out of date.
type zkClient struct{ *zk.Conn }

var everyone = zk.WorldACL(zk.PermAll)

func dialZooKeeper(ctx context.Context, s *testbed.Servers, _ int) (any, error) {
	c, events, err := zk.Connect(s.ClientAddrs(), 30*time.Second, zk.WithLogger(log.New(io.Discard, "", 0)))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, c.Close)
	for event := range events {
		if event.State == zk.StateHasSession {
			break
		}
	}
	return zkClient{c}, ctx.Err()
}

func (c zkClient) read(name string) (string, error) {
	data, _, err := c.Get(name)
	return string(data), err
}

func (c zkClient) write(name, value string) error {
	_, err := c.Set(name, []byte(value), -1)
	if errors.Is(err, zk.ErrNoNode) {
		_, _ = c.Create(path.Dir(name), nil, 0, everyone) // it may exist
		_, err = c.Create(name, []byte(value), 0, everyone)
	}
	return err
}

func (c zkClient) list(dir string) ([]string, error) {
	names, _, err := c.Children(dir)
	return names, err
}

func (c zkClient) withLock(name string, held func()) error {
	lock := zk.NewLock(c.Conn, name, everyone)
	if err := lock.Lock(); err != nil {
		return err
	}
	held()
	return lock.Unlock()
}

func (c zkClient) watch(name string) (stream, error) {
	_, _, changed, err := c.GetW(name)
	return func() (string, error) {
		<-changed
		data, _, next, err := c.GetW(name)
		changed = next
		return string(data), err
	}, err
}
