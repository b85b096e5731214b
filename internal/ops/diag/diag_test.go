package diag_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/ops/diag"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// untrusted returns the error of a dial that reaches a server of another authority.
func untrusted(t *testing.T) error {
	a := expect.That(authority.Create(t.TempDir(), "prod")).OK(t)
	expect.That(a.Issue(authority.Request{Name: "admin", Role: "admin", Lifetime: authority.DefaultLifetime})).OK(t)
	stranger := httptest.NewUnstartedServer(nil)
	stranger.TLS = &tls.Config{NextProtos: []string{"bastion-server"}}
	stranger.StartTLS()
	defer stranger.Close()
	_, err := expect.That(trust.Load(a.Dir("admin"))).OK(t).ServerDialer(wire.DialerFrom(nil))(t.Context(), stranger.Listener.Addr().String())
	if !trust.IsUntrusted(err) {
		t.Fatalf("the dial ended with %v", err)
	}
	return err
}

func TestQuestionPassesBadAddresses(t *testing.T) {
	cell, refusal := bastiontest.Start(t), untrusted(t)
	var hung, mostHung atomic.Int32
	ask := func(addrs string) error {
		c := &diag.Client{Addrs: strings.Split(addrs, ","), Certified: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			switch addr {
			case "untrusted:1":
				return nil, refusal
			case "hung:1":
				mostHung.Store(max(mostHung.Load(), hung.Add(1)))
				defer hung.Add(-1)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return wire.DialerFrom(nil)(ctx, addr)
		}}
		defer c.Close()
		_, err := c.Ask(cell.Context(), &pb.Question{Sessions: &pb.SessionCursor{}})
		return err
	}
	expect.Is(t, ask("untrusted:1,"+cell.Addrs()), nil)
	expect.Is(t, ask("untrusted:1,hung:1,untrusted:1"), bastion.ErrPermission)
	expect.Is(t, ask(strings.Repeat("hung:1,", 5)+cell.Addrs()), nil)
	if mostHung.Load() < 2 {
		t.Error("it waited for one silent address after another")
	}
}
