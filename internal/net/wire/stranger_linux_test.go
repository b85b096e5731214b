package wire

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/net/fair"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// stranger returns in whose name a caller from this machine holds its place.
func (port tlsPort) stranger() fair.Owner {
	owner := fair.Address(port.Addr().String())
	owner.Group += " to " + port.Addr().String()
	return owner
}

// handshake calls halfway once the server has answered the client's hello, and returns once the server has accepted it.
func (port tlsPort) handshake(t *testing.T, halfway func()) error {
	raw := expect.That(net.Dial("tcp", port.Addr().String())).OK(t)
	defer raw.Close()
	config := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		halfway()
		return &port.client, nil
	}}
	if err := tls.Client(raw, config).Handshake(); err != nil {
		return err
	}
	defer time.AfterFunc(fair.StrangerTime, func() { port.Close() }).Stop()
	far, err := port.Accept()
	if err == nil {
		far.Close()
	}
	return err
}

func TestAHandshakeOutlastsAFloodOfSilentConnectionsFromItsAddress(t *testing.T) {
	port := newTLSPort(t)
	places := port.gate.Strangers.Connections
	flood := func() {
		for range places.Usage().Capacity {
			places.TakeInLine(port.stranger(), func() {})
		}
	}
	flood()
	began := time.Now()
	orFail(t, port.handshake(t, func() {
		flood()
		if time.Since(began) > time.Second {
			t.Skip("this machine is so slow that the handshake may count as stalled")
		}
	}))
}

func TestKnownIssueFloodOfWholeHellosKeepsOutItsAddress(t *testing.T) {
	port := newTLSPort(t)
	places := port.gate.Strangers.Connections
	for range places.Usage().Capacity {
		places.TakeInLine(port.stranger(), func() {}).LeaveLine()
	}
	knownbug.Expect(t, func() error { return port.handshake(t, func() {}) })
}
