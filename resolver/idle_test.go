package resolver

import (
	"context"
	"iter"
	"testing"

	"google.golang.org/grpc/resolver"

	"github.com/tallowmere/bastion"
)

// A recordingChannel keeps the addresses that it was last given.
type recordingChannel struct {
	resolver.ClientConn
	addresses []resolver.Address
}

func (c *recordingChannel) UpdateState(s resolver.State) error {
	c.addresses = s.Addresses
	return nil
}

func (*recordingChannel) ReportError(error) {}

func TestIdleChannelKeepsItsAddressesBesideOneThatFails(t *testing.T) {
	b := &builder{lastKnown: map[string][]string{}}
	// hasAddresses wakes a channel, which hears one thing of the cell.
	hasAddresses := func(keeps bool, addresses []string, err error) bool {
		b.watch = func(context.Context, *bastion.Client, string) iter.Seq2[[]string, error] {
			return func(yield func([]string, error) bool) { yield(addresses, err) }
		}
		channel := &recordingChannel{}
		(&feeder{builder: b, path: "/g", channel: channel, keeps: keeps}).run(t.Context())
		return len(channel.addresses) > 0
	}
	if !hasAddresses(true, []string{"a:1"}, nil) || !hasAddresses(true, nil, bastion.ErrJeopardy) {
		t.Fatal("even alone, the channel does not keep its addresses")
	}
	if hasAddresses(false, nil, bastion.ErrJeopardy) {
		t.Fatal("the other channel has addresses in jeopardy")
	}
	if !hasAddresses(true, nil, bastion.ErrJeopardy) {
		t.Error("it woke in jeopardy with no addresses")
	}
	if hasAddresses(false, nil, bastion.ErrExpired) || hasAddresses(true, nil, bastion.ErrJeopardy) {
		t.Error("the addresses outlasted the session")
	}
}
