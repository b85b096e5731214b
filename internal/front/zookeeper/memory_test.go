package zookeeper_test

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/zk"
	"github.com/tallowmere/bastion/internal/core/zk/jute"
	"github.com/tallowmere/bastion/internal/front/zookeeper"
	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/rawtls"
	"github.com/tallowmere/bastion/internal/test/testcell"
	"github.com/tallowmere/bastion/internal/test/zkpacket"
)

// startInTLS returns the port's address, a client's settings for it, and the memory that clients share.
func startInTLS(t *testing.T) (string, *tls.Config, *fair.EvictingPool) {
	a := expect.That(authority.Create(t.TempDir(), "prod")).OK(t)
	for name, role := range map[string]string{"p1": "proxy", "alice": "admin"} {
		expect.That(a.Issue(authority.Request{Role: role, Name: name, Lifetime: time.Hour})).OK(t)
	}
	key := expect.That(tls.LoadX509KeyPair(filepath.Join(a.Dir("alice"), trust.CertificateFile), filepath.Join(a.Dir("alice"), trust.KeyFile))).OK(t)
	creds := expect.That(trust.Load(a.Dir("p1"))).OK(t)
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	l := expect.That(net.Listen("tcp", "127.0.0.1:0")).OK(t)
	var serving sync.WaitGroup
	serving.Go(func() {
		zookeeper.Serve(t.Context(), l, zookeeper.Config{Server: alwaysReady{cell.Replicas[0]}, Mount: zk.DefaultMount, Credentials: creds, Logger: slog.New(slog.DiscardHandler)})
	})
	t.Cleanup(func() {
		serving.Wait()
		check(t, cell.Close())
	})
	return l.Addr().String(), &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{key}}, cell.Replicas[0].Gate().Clients.Memory
}

func TestWhatTLSHoldsIsChargedWhileAReaderWaits(t *testing.T) {
	t.Parallel()
	const record = 16 << 10
	addr, config, memory := startInTLS(t)
	raw := dial(t, addr)
	sealer, err := rawtls.Handshake(raw, config)
	if errors.Is(err, rawtls.ErrOtherCipher) {
		t.Skip(err)
	}
	check(t, err)
	replies := client{sealer.Conn, t}
	seal := func(packet ...any) []byte { return sealer.AppendData(nil, fields{fields(packet).Encode()}.Encode()) }
	write := func(bytes []byte) { expect.That(raw.Write(bytes)).OK(t) }
	write(seal(zkpacket.Connect(0, time.Minute, 0, "")))
	replies.receive()

	large := seal(1, jute.OpSetData, "/a", make([]byte, record-100), -1)
	write(large[:5])
	expect.Eventually(t, "the room for an unfinished record is charged", func() bool { return memory.Held() >= record/2 })
	write(large[5:])
	replies.receive()
	expect.Eventually(t, "an idle connection is charged nothing", func() bool { return memory.Held() == 0 })

	endless := sealer.AppendHandshake(nil, append([]byte{11, 3, 0, 0}, make([]byte, record-4)...))
	write(append(endless, large[:5]...))
	expect.Eventually(t, "an unfinished message of a handshake is charged", func() bool { return memory.Held() >= 3*record/2 })
	check(t, raw.Close())
	expect.Eventually(t, "a closed connection is charged nothing", func() bool { return memory.Held() == 0 })
}
