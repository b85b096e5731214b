package dns

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"go.uber.org/goleak"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/group"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A fixture serves /services as the zone "cell.test".
type fixture struct {
	*Server
	t        *testing.T
	ctx      context.Context
	cell     *bastiontest.Cell
	timeouts atomic.Int32 // how often a question has had to be asked again
}

// maxTimeouts is how many questions a test may have to ask again. TestAnswers asks more than that many.
const maxTimeouts = 10

// start gives every session a lease that no stall of the test will outlast. opts are for the server's.
func start(t *testing.T, opts ...bastion.Option) *fixture {
	t.Parallel()
	return newFixture(t, opts...)
}

func newFixture(t *testing.T, opts ...bastion.Option) *fixture {
	cell := bastiontest.Start(t, bastiontest.Leases(time.Minute, time.Second))
	f := &fixture{t: t, cell: cell}
	f.ctx = f.cell.Context()
	first := f.cell.Dial(opts...)
	f.Server = expect.That(Listen(Config{
		Listen: "127.0.0.1:0", Zone: "Cell.test", Root: "/services", TTL: 2 * time.Second, Logger: slog.New(slog.DiscardHandler),
		Dial: func(context.Context) (*bastion.Client, error) { return first, nil },
	})).OK(t)
	done := make(chan error)
	go func() { done <- f.Serve(t.Context()) }()
	t.Cleanup(func() { expect.Is(t, <-done, nil) })
	return f
}

func (f *fixture) join(dir string, addresses ...string) {
	c := f.cell.Dial()
	for _, address := range addresses {
		expect.That(group.Join(f.ctx, c, dir, address)).OK(f.t)
	}
}

func (f *fixture) exchangeOnce(network string, query *dns.Msg) *dns.Msg {
	f.t.Helper()
	reply, _, err := (&dns.Client{Net: network, Timeout: time.Minute}).Exchange(query, f.Addr())
	expect.Is(f.t, err, nil)
	return reply
}

// exchange asks again if the server gave up waiting for the cell, as it should on a
// slow machine. A SERVFAIL that comes any sooner is returned like any other reply.
func (f *fixture) exchange(network string, query *dns.Msg) *dns.Msg {
	f.t.Helper()
	for {
		asked := time.Now()
		reply := f.exchangeOnce(network, query)
		if reply.Rcode != dns.RcodeServerFailure || time.Since(asked) < timeout || f.ctx.Err() != nil {
			return reply
		}
		if f.timeouts.Add(1) > maxTimeouts {
			f.t.Fatalf("the server has given up on more than %d questions", maxTimeouts)
		}
	}
}

// fails checks that the first reply to a question is SERVFAIL.
func (f *fixture) fails(text string) {
	f.t.Helper()
	reply := f.exchangeOnce("udp", question(text))
	expect.Equal(f.t, dns.RcodeToString[reply.Rcode], "SERVFAIL")
	expect.Equal(f.t, len(reply.Answer)+len(reply.Ns)+len(reply.Extra), 0)
}

func question(text string) *dns.Msg {
	kind, name, _ := strings.Cut(text, " ")
	return new(dns.Msg).SetQuestion(name+".", dns.StringToType[kind])
}

// ask returns a reply's code, and the data of its records in order.
func (f *fixture) ask(text string) string {
	f.t.Helper()
	reply := f.exchange("udp", question(text))
	var data []string
	for _, r := range slices.Concat(reply.Answer, reply.Extra) {
		expect.Equal(f.t, r.Header().Ttl, 2)
		data = append(data, strings.TrimPrefix(r.String(), r.Header().String()))
	}
	slices.Sort(data)
	if len(reply.Ns) == 1 && reply.Ns[0].(*dns.SOA).Minttl == 2 {
		data = append(data, "SOA")
	}
	return strings.Join(append([]string{dns.RcodeToString[reply.Rcode]}, data...), ", ")
}

// A slow machine can make any question time out, but not the first of every new server.
func TestFirstQuestionsNeedNoSecondTry(t *testing.T) {
	t.Parallel()
	for range maxTimeouts {
		f := newFixture(t)
		f.join("/services/svc", "10.0.0.1:80")
		expect.Equal(t, f.ask("A svc.cell.test"), "NOERROR, 10.0.0.1")
		expect.Equal(t, f.ask("A absent.cell.test"), "NXDOMAIN, SOA")
		f.join("/services/svc", "10.0.0.2:80")
		expect.Equal(t, f.ask("A svc.cell.test"), "NOERROR, 10.0.0.1, 10.0.0.2")
		if f.timeouts.Load() == 0 {
			return
		}
	}
	t.Errorf("each of %d servers gave up on a question", maxTimeouts)
}

func TestADirectoryIsNotMistakenForAService(t *testing.T) {
	f := start(t)
	f.join("/services/svc", "parent.example:1")
	f.join("/services/svc/_a/_b", "child.example:2")
	f.join("/services/svc/_tcp/_b", "child.example:3")
	for q, want := range map[string]string{
		"SRV _b._a.svc.cell.test":           "NOERROR, 0 1 2 child.example.",
		"SRV _web._tcp._b._a.svc.cell.test": "NOERROR, 0 1 2 child.example.",
		"SRV _b._tcp.svc.cell.test":         "NOERROR, 0 1 3 child.example.",
		"SRV _web._tcp.svc.cell.test":       "NOERROR, 0 1 1 parent.example.",
		"SRV _absent._a.svc.cell.test":      "NXDOMAIN, SOA",
	} {
		expect.Equal(t, f.ask(q), want)
	}
}

func TestAnswers(t *testing.T) {
	f := start(t)
	expect.Equal(t, f.ask("A index.eu.cell.test"), "NXDOMAIN, SOA") // even the root is absent
	f.join("/services/eu/index", "10.0.0.1:80", "10.0.0.1:81", "10.0.0.2", "[fe80::1%eth0]:82", "box.example:83", "no..name:1", "10.0.0.3:port")
	f.join("/private", "10.0.0.9:80")
	expect.That(f.cell.Dial().Write(f.ctx, "/services/file", nil)).OK(t)
	const v4, v6 = "ip-0a000001.index.eu.cell.test", "ip-fe800000000000000000000000000001.index.eu.cell.test"
	const services = "NOERROR, 0 1 80 " + v4 + "., 0 1 81 " + v4 + "., 0 1 82 " + v6 + "., 0 1 83 box.example., 10.0.0.1, fe80::1"
	for q, want := range map[string]string{
		"A index.eu.cell.test":             "NOERROR, 10.0.0.1, 10.0.0.2",
		"A InDeX.eU.cElL.TeSt":             "NOERROR, 10.0.0.1, 10.0.0.2",
		"AAAA index.eu.cell.test":          "NOERROR, fe80::1",
		"SRV index.eu.cell.test":           services,
		"SRV _web._tcp.index.eu.cell.test": services,
		"A " + v4:                          "NOERROR, 10.0.0.1",
		"AAAA " + v6:                       "NOERROR, fe80::1",
		"SOA cell.test":                    "NOERROR, cell.test. nobody.invalid. 1 0 0 0 2",

		"AAAA " + v4:                  "NOERROR, SOA",
		"MX index.eu.cell.test":       "NOERROR, SOA",
		"A eu.cell.test":              "NOERROR, SOA",
		"SRV _tcp.index.eu.cell.test": "NOERROR, SOA",

		"A absent.eu.cell.test":            "NXDOMAIN, SOA",
		"A file.cell.test":                 "NXDOMAIN, SOA",
		"A eu/index.cell.test":             "NXDOMAIN, SOA",
		`A private.\.\..cell.test`:         "NXDOMAIN, SOA",
		"A ip-0a000009.index.eu.cell.test": "NXDOMAIN, SOA",
		"A below." + v4:                    "NXDOMAIN, SOA",

		"A index.eu.other.test": "REFUSED",
		"AXFR cell.test":        "REFUSED",
	} {
		if got := f.ask(q); got != want {
			t.Errorf("%s:\n got %s\nwant %s", q, got, want)
		}
	}
}

func TestLeaderIsCurrentOrTheServerFails(t *testing.T) {
	f := start(t, bastion.WithLease(8*time.Second))
	const q = "A primary.cell.test"
	lead := func(address string) *election.Term {
		term := expect.That(election.Campaign(f.ctx, f.cell.Dial(), "/services/primary")).OK(t)
		expect.Is(t, term.Publish(f.ctx, address), nil)
		return term
	}
	first := lead("10.0.0.1:80")
	expect.Equal(t, f.ask(q), "NOERROR, 10.0.0.1")
	expect.Is(t, first.Resign(f.ctx), nil)
	expect.Equal(t, f.ask(q), "NOERROR, SOA")
	second := lead("10.0.0.2:80")
	expect.Equal(t, f.ask(q), "NOERROR, 10.0.0.2")

	// The server is told nothing of this change, which waits out its cache lease.
	old := f.client.Load()
	f.cell.Disconnect(old)
	expect.Is(t, second.Resign(f.ctx), nil)
	lead("10.0.0.3:80")
	f.fails(q)
	f.fails("A absent.cell.test")

	<-old.Done()
	f.fails(q)
	f.cell.FailOver()
	f.cell.Reconnect(old)
	expect.Eventually(t, "the server has a new session", func() bool { return f.client.Load() != old })
	expect.Equal(t, f.ask(q), "NOERROR, 10.0.0.3")
}

// By the time that its session ends, the address that it was given leads to another cell.
func TestNextSessionIsWithTheSameCell(t *testing.T) {
	t.Parallel()
	ours, other := bastiontest.Start(t), bastiontest.Start(t)
	ctx, first, opened := ours.Context(), ours.Dial(), 0
	expect.That(ours.Dial().Create(ctx, "/ours", nil)).OK(t)
	s := expect.That(Listen(Config{
		Listen: "127.0.0.1:0", Zone: "cell.test", Root: "/", Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context) (*bastion.Client, error) {
			if opened++; opened > 1 {
				return bastion.Dial(ctx, other.Addrs())
			}
			return first, nil
		},
	})).OK(t)
	done := make(chan error)
	go func() { done <- s.Serve(t.Context()) }()
	t.Cleanup(func() { expect.Is(t, <-done, nil) })

	expect.Eventually(t, "it has a session", func() bool { return s.client.Load() != nil })
	ours.Expire(first)
	expect.Eventually(t, "it has another", func() bool { return s.client.Load() != first })
	expect.That(s.client.Load().Fetch(ctx, "/ours")).OK(t)
}

func TestLongAnswersNeedEDNSOrTCP(t *testing.T) {
	f := start(t)
	const members = 50
	var addresses []string
	for i := range members {
		addresses = append(addresses, fmt.Sprintf("10.0.0.%d:80", i))
	}
	f.join("/services/big", addresses...)
	f.join("/services/small", addresses[:8]...)
	shape := func(network string, query *dns.Msg) string {
		reply := f.exchange(network, query)
		return fmt.Sprint(reply.Truncated, len(reply.Answer) == members)
	}
	expect.Equal(t, shape("udp", question("A big.cell.test")), "true false")
	expect.Equal(t, shape("udp", question("A big.cell.test").SetEdns0(4096, false)), "false true")
	expect.Equal(t, shape("udp", question("SRV big.cell.test").SetEdns0(4096, false)), "true false")
	expect.Equal(t, shape("tcp", question("SRV big.cell.test")), "false true")

	reply := f.exchange("udp", question("SRV small.cell.test"))
	expect.Equal(t, fmt.Sprint(reply.Truncated, len(reply.Answer), len(reply.Extra) < 8), "false 8 true")
}

func TestALargeGroupIsAnsweredWithAFairSample(t *testing.T) {
	f := start(t)
	var addresses []string
	for i := range 2 * maxRecords {
		addresses = append(addresses, fmt.Sprintf("10.0.0.%d:80", i))
	}
	f.join("/services/big", addresses...)
	for _, kind := range []string{"A", "SRV"} {
		seen := map[string]bool{}
		for range 40 { // which all miss a given member once in 2 to the 40th
			reply := f.exchange("tcp", question(kind+" big.cell.test"))
			expect.Equal(t, fmt.Sprint(reply.Truncated, len(reply.Answer), len(dns.Dedup(reply.Answer, nil))), "false 100 100")
			for _, record := range reply.Answer {
				seen[record.String()] = true
			}
		}
		expect.Equal(t, len(seen), len(addresses))
	}
	for i := range addresses {
		expect.Equal(t, f.ask(fmt.Sprintf("A ip-0a0000%02x.big.cell.test", i)), fmt.Sprint("NOERROR, 10.0.0.", i))
	}
}

func TestMadeUpNamesAndGarbageCostTheCellNothing(t *testing.T) {
	f := start(t)
	f.join("/services/index", "10.0.0.1:80")
	expect.Equal(t, f.ask("A index.cell.test"), "NOERROR, 10.0.0.1")
	socket := expect.That(net.Dial("udp", f.Addr())).OK(t)
	defer socket.Close()
	query := expect.That(question("A index.cell.test").Pack()).OK(t)
	for n := range query {
		expect.That(socket.Write(query[:n])).OK(t)
	}

	const names = 2000
	before := f.client.Load().Stats().Misses
	for i := range names {
		name := []string{"%s", "%s.index", "a.%s.index", "ip-%s.index"}[i%4]
		expect.Equal(t, f.ask("A "+fmt.Sprintf(name, rand.Text())+".cell.test"), "NXDOMAIN, SOA")
	}
	// A cache lease that lapses on a busy machine costs a few, for the two listings.
	if misses := f.client.Load().Stats().Misses - before; misses > names/10 {
		t.Errorf("%d reads reached the master", misses)
	}
}
