package dns

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/front/caller"
	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
)

const (
	timeout     = time.Second // for the cell; less than a resolver has for us
	maxQueries  = 2048        // being answered at once, half of them for one network; more get SERVFAIL
	maxConns    = 1024
	maxDatagram = 1232 // which no network fragments
	portTries   = 10   // to find a port that is free for both UDP and TCP
)

// Config is what a Server is started with.
type Config struct {
	Listen string // for UDP and TCP
	Zone   string
	Root   string        // the directory that the zone stands for; if empty, the whole tree, which is served only on loopback
	TTL    time.Duration // for which others may keep an answer, and so how stale it may get
	// Dial opens the first session. Later ones are with the same cell, at whatever addresses it has by then.
	Dial   func(context.Context) (*bastion.Client, error)
	Logger *slog.Logger
}

// A Server answers from its session's cache. When that cannot be trusted it asks
// the master, and if that fails it says SERVFAIL: never an old answer (P5).
type Server struct {
	cfg      Config
	client   atomic.Pointer[bastion.Client]
	queries  *fair.HeadroomLimiter
	refusals *trust.RefusalLog
	indexes  indexes
	udp      net.PacketConn
	tcp      net.Listener
}

// Listen takes the port. Queries wait there for Serve.
func Listen(cfg Config) (*Server, error) {
	if _, ok := dns.IsDomainName(cfg.Zone); !ok || cfg.Zone == "." {
		return nil, fmt.Errorf("%q cannot be the zone; give a name such as cell.example.net", cfg.Zone)
	}
	if addr, err := net.ResolveTCPAddr("tcp", cfg.Listen); err == nil && !addr.IP.IsLoopback() && cfg.Root == "" {
		return nil, fmt.Errorf("anybody who can reach %s could look up every leader and group; give --root, the directory to publish", cfg.Listen)
	}
	cfg.Root = cmp.Or(cfg.Root, name.Root)
	if err := name.Check(cfg.Root); err != nil {
		return nil, err
	}
	cfg.Zone = dns.CanonicalName(cfg.Zone)
	s := &Server{cfg: cfg, queries: fair.NewHeadroomLimiter(maxQueries), refusals: trust.NewRefusalLog(cfg.Logger)}
	var err error
	for range portTries {
		if s.tcp, err = net.Listen("tcp", cfg.Listen); err != nil {
			break
		}
		if s.udp, err = net.ListenPacket("udp", s.Addr()); err == nil {
			return s, nil
		}
		_ = s.tcp.Close()
	}
	return nil, fmt.Errorf("%w; choose another address to listen at", err)
}

// Addr returns where the Server listens.
func (s *Server) Addr() string { return s.tcp.Addr().String() }

// Serve answers until ctx ends. It fails if the first session cannot be opened.
func (s *Server) Serve(ctx context.Context) error {
	closePorts := func() { _, _ = s.udp.Close(), s.tcp.Close() }
	defer closePorts()
	c, err := s.cfg.Dial(ctx)
	if err != nil {
		return err
	}
	s.client.Store(c)

	life, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var running sync.WaitGroup
	streams := fair.Listener(s.tcp, fair.NewEvictingPool(fair.Fixed(maxConns))) // every caller is a stranger
	for _, server := range []*dns.Server{{PacketConn: s.udp, UDPSize: maxDatagram}, {Listener: streams}} {
		server.Handler = dns.HandlerFunc(s.respond)
		running.Go(func() { fail(server.ActivateAndServe()) })
	}
	fail(caller.KeepSession(life, c, s.cfg.Logger, s.client.Store))
	closePorts()
	running.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(life)
}

func (s *Server) respond(w dns.ResponseWriter, query *dns.Msg) {
	reply := new(dns.Msg).SetReply(query)
	size, edns := dns.MinMsgSize, query.IsEdns0()
	switch {
	case len(query.Question) != 1:
		reply.Rcode = dns.RcodeFormatError
	case query.Opcode != dns.OpcodeQuery:
		reply.Rcode = dns.RcodeNotImplemented
	case edns != nil && edns.Version() != 0:
		reply.Rcode = dns.RcodeBadVers
	default:
		reply.Rcode = s.answer(fair.Address(w.RemoteAddr().String()).Group, query.Question[0], reply)
	}
	if edns != nil {
		size = min(max(int(edns.UDPSize()), size), maxDatagram)
		reply.SetEdns0(maxDatagram, false)
	}
	if _, stream := w.RemoteAddr().(*net.TCPAddr); stream {
		size = dns.MaxMsgSize // in which maxRecords always fit
	}
	answers := len(reply.Answer)
	reply.Truncate(size)
	reply.Truncated = len(reply.Answer) < answers // additional records are only a courtesy
	_ = w.WriteMsg(reply)                         // if it is lost, it is asked for again
}

// answer fills in the reply's records, and returns its code.
func (s *Server) answer(network string, q dns.Question, reply *dns.Msg) (code int) {
	if q.Qclass != dns.ClassINET || q.Qtype == dns.TypeAXFR || q.Qtype == dns.TypeIXFR || !dns.IsSubDomain(s.cfg.Zone, q.Name) {
		return dns.RcodeRefused
	}
	if !s.queries.Enter(network) {
		return dns.RcodeServerFailure
	}
	defer s.queries.Leave(network)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	labels := dns.SplitDomainName(dns.CanonicalName(q.Name))
	switch n, err := s.find(ctx, s.client.Load(), labels[:len(labels)-dns.CountLabel(s.cfg.Zone)], q.Qtype); {
	case err == nil:
		reply.Answer, reply.Extra = s.records(q, n)
	case errors.Is(err, errNoSuchName):
		code = dns.RcodeNameError
	case errors.Is(err, bastion.ErrPermission):
		s.refusals.Log("name", q.Name, "error", err, "advice", "let this server read each directory from --root down to the name, or give a deeper --root")
		return dns.RcodeRefused
	default:
		return dns.RcodeServerFailure
	}
	if reply.Authoritative = true; len(reply.Answer) == 0 {
		reply.Ns = []dns.RR{s.soa()}
	}
	return code
}
