package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/group"
	"github.com/tallowmere/bastion/lab/internal/cell"
	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/testbed"
)

const largeGroup = 50

func groupOf(members int) string { return fmt.Sprint("group", members) }

func dnsAddress(s *testbed.Servers) string { return peer.Port(s.Proxies[0].Node, 2).String() }

// measureDNS makes the groups, and runs bastion dns for one measurement.
func measureDNS(ctx context.Context, s *testbed.Servers, k kind, callers int) (float64, error) {
	if !strings.HasPrefix(k.name, "resolve") {
		return 0, errors.ErrUnsupported
	}
	member, err := bastion.Dial(ctx, addresses(s))
	if err != nil {
		return 0, err
	}
	defer member.Close()
	for _, size := range []int{1, largeGroup} {
		for i := range size {
			if _, err := group.Join(ctx, member, "/"+groupOf(size), fmt.Sprintf("192.0.2.%d:9000", i+1)); err != nil {
				return 0, err
			}
		}
	}
	server := cell.Command([]string{filepath.Join(*bin, "bastion"), "dns", "--cell", addresses(s), "--listen", dnsAddress(s)})
	if err := server.Start(); err != nil {
		return 0, err
	}
	rate, err := inProcess(dialDNS)(ctx, s, k, callers)
	return rate, errors.Join(err, server.Process.Signal(os.Interrupt), server.Wait())
}

type dnsClient struct{ conn *dns.Conn }

// dialDNS waits until the server answers.
func dialDNS(ctx context.Context, s *testbed.Servers, _ int) (any, error) {
	conn, err := dns.Dial("udp", dnsAddress(s))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	for c := (dnsClient{conn}); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if n, _ := c.addresses(groupOf(1)); n > 0 {
			return c, nil
		}
	}
	return nil, ctx.Err()
}

func (c dnsClient) addresses(group string) (int, error) {
	question := new(dns.Msg).SetQuestion(group+".bastion.", dns.TypeA).SetEdns0(dns.DefaultMsgSize, false)
	reply, _, err := new(dns.Client).ExchangeWithConn(question, c.conn)
	if err != nil {
		return 0, err
	}
	return len(reply.Answer), nil
}
