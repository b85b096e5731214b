// Package resolver lets a gRPC client find its servers in a cell:
//
//	bastion-group:///services/index    the members of a group
//	bastion-leader:///storage/primary  the leader of an election
//
// While the session is in jeopardy a channel keeps the addresses that it has, so
// that an outage of the cell is none of the service. They may be out of date, as
// any address is by the time that a call arrives: a leader must still fence.
// When the session ends the channel's calls fail; make both anew.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/group"
)

// With is the option for grpc.NewClient that makes it understand both schemes.
func With(c *bastion.Client) grpc.DialOption {
	return grpc.WithResolvers(builder{"bastion-group", c, group.Watch}, builder{"bastion-leader", c, watchLeader})
}

func watchLeader(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		election.Observe(ctx, c, dir)(func(leader election.Leader, err error) bool {
			if errors.Is(err, election.ErrNoLeader) {
				return yield(nil, nil)
			}
			return yield([]string{leader.Address}, err)
		})
	}
}

type builder struct {
	scheme string
	client *bastion.Client
	watch  func(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[[]string, error]
}

func (b builder) Scheme() string { return b.scheme }

func (b builder) Build(target resolver.Target, channel resolver.ClientConn, _ resolver.BuildOptions) (resolver.Resolver, error) {
	if target.URL.Host != "" || target.URL.Path == "" {
		return nil, fmt.Errorf("write the target %s as %s:///PATH, with three slashes", target, b.scheme)
	}
	ctx, cancel := context.WithCancel(context.Background())
	w := &watch{cancel, make(chan struct{})}
	go func() {
		defer close(w.done)
		feed(ctx, channel, b.watch(ctx, b.client, target.URL.Path))
	}()
	return w, nil
}

// feed ignores the errors of UpdateState, which ask only that we resolve again.
func feed(ctx context.Context, channel resolver.ClientConn, changes iter.Seq2[[]string, error]) {
	var last error
	for addresses, err := range changes {
		if last = err; err != nil {
			channel.ReportError(err)
			continue
		}
		var state resolver.State
		for _, addr := range addresses {
			state.Addresses = append(state.Addresses, resolver.Address{Addr: addr})
		}
		_ = channel.UpdateState(state)
	}
	if ctx.Err() == nil { // nothing will keep the addresses current any more
		_ = channel.UpdateState(resolver.State{})
		channel.ReportError(last)
	}
}

type watch struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// ResolveNow has nothing to do: every change is sent as it happens.
func (*watch) ResolveNow(resolver.ResolveNowOptions) {}

func (w *watch) Close() {
	w.cancel()
	<-w.done
}
