package main

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/lab/internal/system"
	"github.com/tallowmere/bastion/lab/internal/testbed"
)

// gatewayClient makes the unary calls, which are all that plain JSON has.
type gatewayClient struct {
	api.BastionClient
	ctx             context.Context
	session, number uint64
}

// grpcClient has streams too.
type grpcClient struct{ *gatewayClient }

func dialJSON(ctx context.Context, s *testbed.Servers, i int) (any, error) {
	return dialGateway(ctx, s, i, &http.Transport{}, connect.WithProtoJSON()), nil
}

func dialGRPC(ctx context.Context, s *testbed.Servers, i int) (any, error) {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return grpcClient{dialGateway(ctx, s, i, &http.Transport{Protocols: &protocols}, connect.WithGRPC())}, nil
}

func dialGateway(ctx context.Context, s *testbed.Servers, i int, t *http.Transport, protocol connect.ClientOption) *gatewayClient {
	context.AfterFunc(ctx, t.CloseIdleConnections)
	url := "http://" + system.ProfileAddr(s.Proxies[i%len(s.Proxies)].Node).String()
	return &gatewayClient{BastionClient: api.NewBastionClient(&http.Client{Transport: t}, url, protocol), ctx: ctx}
}

func (c *gatewayClient) read(path string) (string, error) {
	node, err := c.Read(c.ctx, &api.ReadRequest{Path: path})
	return string(node.GetContents()), err
}

func (c *gatewayClient) write(path, value string) error {
	_, err := c.Write(c.ctx, &api.WriteRequest{Path: path, Contents: []byte(value)})
	return err
}

func (c *gatewayClient) list(dir string) (names []string, _ error) {
	for request := (&api.ListRequest{Path: dir}); ; {
		page, err := c.List(c.ctx, request)
		for _, entry := range page.GetEntries() {
			names = append(names, entry.Name)
		}
		if !page.GetMore() {
			return names, err
		}
		request.After = names[len(names)-1]
		request.AtVersion = page.Version
	}
}

// open opens a session, unless there is one, and keeps it alive.
func (c *gatewayClient) open() error {
	if c.session != 0 {
		return nil
	}
	session, err := c.Open(c.ctx, &api.OpenRequest{})
	if err != nil {
		return err
	}
	c.session = session.Secret
	go func() {
		for c.ctx.Err() == nil {
			time.Sleep(session.Lease.Renew.AsDuration())
			_, _ = c.KeepAlive(c.ctx, &api.SessionRequest{Session: session.Secret}) // if it expires, the calls fail
		}
	}()
	return nil
}

func (c *gatewayClient) ticket() *api.Ticket {
	c.number++
	return &api.Ticket{Session: c.session, Number: c.number}
}

func (c *gatewayClient) withLock(path string, held func()) error {
	if err := c.open(); err != nil {
		return err
	}
	claim := c.ticket()
	if _, err := c.Acquire(c.ctx, &api.AcquireRequest{Ticket: claim, Path: path, Wait: true, Create: true}); err != nil {
		return err
	}
	held()
	_, err := c.Release(c.ctx, &api.ReleaseRequest{Ticket: c.ticket(), Claim: claim.Number})
	return err
}

func (c *gatewayClient) watch(path string) (stream, error) {
	node, err := c.Poll(c.ctx, &api.WatchRequest{Path: path})
	return func() (_ string, err error) {
		node, err = c.Poll(c.ctx, &api.WatchRequest{Path: path, Known: &node.Version})
		return string(node.GetContents()), err
	}, err
}

// scan returns the contents of a subtree's files, and the request for what follows.
func (c *gatewayClient) scan(path string) (values []string, next *api.FollowRequest, _ error) {
	for next = (&api.FollowRequest{Path: path}); ; {
		page, err := c.NextChanges(c.ctx, next)
		for _, change := range page.GetChanges() {
			if !change.Stat.GetDir() {
				values = append(values, string(change.Contents))
			}
		}
		next.Revision = page.GetRevision()
		if next.Scan = page.GetScan(); next.Scan == "" {
			return values, next, err
		}
	}
}

func (c *gatewayClient) tree(dir string) ([]string, error) {
	values, _, err := c.scan(dir)
	return values, err
}

func (c *gatewayClient) follow(path string) (stream, error) {
	_, next, err := c.scan(path)
	return func() (string, error) {
		for {
			page, err := c.NextChanges(c.ctx, next)
			if err != nil {
				return "", err
			}
			if next.Revision = page.Revision; len(page.Changes) > 0 {
				return string(page.Changes[0].Contents), nil
			}
		}
	}, err
}

func (c grpcClient) watch(path string) (stream, error) {
	nodes, err := c.Watch(c.ctx, &api.WatchRequest{Path: path})
	if err != nil {
		return nil, err
	}
	nodes.Receive()
	return func() (string, error) {
		nodes.Receive()
		return string(nodes.Msg().Contents), nodes.Err()
	}, nodes.Err()
}

func (c grpcClient) follow(path string) (stream, error) {
	_, next, err := c.scan(path)
	if err != nil {
		return nil, err
	}
	pages, err := c.Follow(c.ctx, next)
	return func() (string, error) {
		for pages.Receive() {
			if changes := pages.Msg().Changes; len(changes) > 0 {
				return string(changes[0].Contents), nil
			}
		}
		return "", pages.Err()
	}, err
}
