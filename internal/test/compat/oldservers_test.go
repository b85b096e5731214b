package compat

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// startOldReplica greets callers as a replica of release b30bd03c does. It sends on the channel each hello that it accepts from a client.
func startOldReplica(t *testing.T, listen string) (addr string, accepted <-chan *pb.Hello) {
	l, err := net.Listen("tcp", listen)
	check(t, err)
	addr, hellos := l.Addr().String(), make(chan *pb.Hello, 1)
	greet := func(nc net.Conn) {
		defer nc.Close()
		hello := &pb.Hello{}
		if wire.ReadMessage(nc, hello) != nil {
			return
		}
		welcome := &pb.Welcome{Cell: "old", CellId: 1, Replica: "r1", Replicas: []*pb.Address{{Name: "r1", Addr: addr}}, Version: 1}
		switch {
		case hello.Role != pb.Hello_CLIENT:
			welcome.Version = 2
			welcome.Cell = hello.Cell
			welcome.CellId = hello.CellId
		case hello.OldestVersion > 1:
			welcome = &pb.Welcome{Error: pb.Errorf(pb.Code_INVALID, "upgrade the older one")}
		case len(hellos) == 0:
			hellos <- hello
		}
		_ = wire.WriteMessage(nc, welcome) // the caller may have gone
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		for nc, err := l.Accept(); err == nil; nc, err = l.Accept() {
			greet(nc)
		}
	})
	t.Cleanup(func() {
		check(t, l.Close())
		serving.Wait()
	})
	return addr, hellos
}

func TestOldServerIsAskedForStatusButNotForASession(t *testing.T) {
	t.Parallel()
	addr, accepted := startOldReplica(t, "127.0.0.1:0")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := bastion.Dial(ctx, addr); err == nil || !strings.Contains(err.Error(), "upgrade the older one") || len(accepted) > 0 {
		t.Errorf("Dial was let in, or did not say why not: %v", err)
	}
	ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := bastion.FetchStatus(ctx, addr); len(accepted) == 0 {
		t.Errorf("FetchStatus was not let in: %v", err)
	}
}

// A logWatch cancels a context once a text is logged.
type logWatch struct {
	text string
	seen context.CancelFunc
}

func (w logWatch) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.text) {
		w.seen()
	}
	return len(line), nil
}

func TestProxyThatStandsAloneRefusesAnOldReplica(t *testing.T) {
	addr, _ := startOldReplica(t, "127.0.0.1:0")
	refused, seen := context.WithCancel(t.Context())
	log := slog.New(slog.NewTextHandler(logWatch{"upgrade the replicas first", seen}, nil))
	p, err := proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Cell: addr, Logger: log})
	check(t, err)
	select {
	case <-refused.Done():
	case <-time.After(testcell.Timeout / 4):
		t.Error("it logged no refusal")
	}
	check(t, p.Close())
}

func TestReplicaThatHasJoinedNoCellServesFromNoOldMaster(t *testing.T) {
	addr, _ := startOldReplica(t, "127.0.0.1:0")
	refused, seen := context.WithCancel(t.Context())
	cfg := singleReplica(t, "old")
	cfg.Name = "r2"
	cfg.Members = []replica.Member{{Name: "r1", Addr: addr}, {Name: "r2", Addr: cfg.Members[0].Addr}}
	cfg.Logger = slog.New(slog.NewTextHandler(logWatch{"only once it has joined", seen}, nil))
	r, err := replica.Start(cfg)
	check(t, err)
	select {
	case <-refused.Done():
	case <-time.After(testcell.Timeout):
		t.Error("it logged no refusal")
	}
	check(t, r.Abort())
}
