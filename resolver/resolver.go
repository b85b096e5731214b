// Package resolver lets a gRPC client find its servers in a cell:
//
//	bastion-group:///services/index    the members of a group
//	bastion-leader:///storage/primary  the leader of an election
//
// While the session is in jeopardy, calls to a leader fail, since another may lead by
// then. A group's channel keeps the members that it has, so that an outage of the cell
// is none of the service. To choose, end the target with ?jeopardy=keep or ?jeopardy=fail.
// Any address may be out of date by the time that a call arrives: a leader must still fence.
// Without the right to read, the channel's calls fail until that returns.
// If the session expires they fail until the client has another, and once it is closed they fail for good.
//
// Under TLS a server's certificate must be good for the address that it published,
// unless the channel names a server itself, by tls.Config.ServerName or grpc.WithAuthority.
package resolver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/resolver"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/group"
)

const (
	// noAuthority is the authority of a channel whose owner has named no server.
	noAuthority = "bastion.invalid"
	// fallbackAfter is how long a channel that wakes waits for the cell before it uses the addresses that it last had.
	fallbackAfter = time.Second
)

// With is the option for grpc.NewClient that makes it understand both schemes.
func With(c *bastion.Client) grpc.DialOption {
	return grpc.WithResolvers(
		&builder{scheme: "bastion-group", client: c, watch: group.Follow, inJeopardy: "keep", lastKnown: map[string][]string{}},
		&builder{scheme: "bastion-leader", client: c, watch: watchLeader, inJeopardy: "fail", lastKnown: map[string][]string{}},
	)
}

func watchLeader(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		election.Follow(ctx, c, dir)(func(leader election.Leader, err error) bool {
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
	// inJeopardy is the choice for a target that makes none. For a leader, "keep" gains calls that go on through an outage
	// of the cell. It is off because they may reach a former leader. Turn it on if the leader refuses calls once its own
	// term is in doubt, as under election.Lead. See journal/front-ends.md.
	inJeopardy string

	mu sync.Mutex
	// lastKnown has each path's addresses. gRPC closes the resolver of an idle channel, and builds another at its next call.
	lastKnown map[string][]string
}

func (b *builder) Scheme() string { return b.scheme }

// OverrideAuthority is asked only if the channel's owner has named no server. By default gRPC would take the path for a host's name.
func (*builder) OverrideAuthority(resolver.Target) string { return noAuthority }

func (b *builder) Build(target resolver.Target, channel resolver.ClientConn, opts resolver.BuildOptions) (resolver.Resolver, error) {
	if target.URL.Host != "" || target.URL.Path == "" {
		return nil, fmt.Errorf("write the target %s as %s:///PATH, with three slashes", target, b.scheme)
	}
	query := cmp.Or(target.URL.RawQuery, "jeopardy="+b.inJeopardy)
	keeps := query == "jeopardy=keep"
	if !keeps && query != "jeopardy=fail" {
		return nil, fmt.Errorf("the target %s may end with ?jeopardy=keep or ?jeopardy=fail, and no other option", target)
	}
	ctx, cancel := context.WithCancel(context.Background())
	w := &watch{cancel, make(chan struct{})}
	f := &feeder{builder: b, path: target.URL.Path, channel: channel, keeps: keeps, namesServers: opts.Authority == noAuthority}
	go func() {
		defer close(w.done)
		f.run(ctx)
	}()
	return w, nil
}

// A feeder gives one channel its addresses, until that closes or goes idle.
type feeder struct {
	*builder
	path         string
	channel      resolver.ClientConn
	keeps        bool // addresses that the cell cannot confirm are still used
	namesServers bool // each server is to be verified by its own address
	updated      bool // guarded by mu
}

func (f *feeder) run(ctx context.Context) {
	timer := time.AfterFunc(fallbackAfter, f.fallBack)
	defer timer.Stop()
	for addresses, err := range f.watch(ctx, f.client, f.path) {
		switch {
		case err == nil:
			f.set(addresses)
			continue
		case f.keeps && errors.Is(err, bastion.ErrJeopardy):
			f.fallBack()
		case errors.Is(err, bastion.ErrJeopardy):
			f.withhold()
		default: // this may last for ever, with nothing to keep the addresses current
			f.set(nil)
		}
		f.channel.ReportError(err)
	}
}

func (f *feeder) set(addresses []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lastKnown[f.path] = addresses
	f.update(addresses)
}

// withhold takes the addresses from this channel alone. An idle one may yet wake, and keep them.
func (f *feeder) withhold() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.update(nil)
}

// fallBack gives a channel that has had no addresses those from before it went idle.
func (f *feeder) fallBack() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if addresses := f.lastKnown[f.path]; f.keeps && !f.updated && len(addresses) > 0 {
		f.update(addresses)
	}
}

// update ignores the errors of UpdateState, which ask only that we resolve again.
func (f *feeder) update(addresses []string) {
	f.updated = true
	var state resolver.State
	for _, addr := range addresses {
		a := resolver.Address{Addr: addr}
		if f.namesServers {
			a.ServerName = addr
		}
		state.Addresses = append(state.Addresses, a)
	}
	_ = f.channel.UpdateState(state)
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
