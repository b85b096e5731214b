package hostile

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// A caller is a principal, and the ways in which it can reach a server.
type caller struct {
	Name  string
	Certs string // empty in the clear
}

func (c caller) option() bastion.Option {
	if c.Certs == "" {
		return bastion.WithPrincipal(c.Name, c.Name == "admin")
	}
	return bastion.WithCredentials(must(bastion.LoadCredentials(c.Certs)))
}

func (c caller) trust() *trust.Credentials {
	if c.Certs == "" {
		return nil
	}
	return must(trust.Load(c.Certs))
}

// client is the real library, kept at the servers that it is given.
func (c caller) client(ctx context.Context, addrs string) (*bastion.Client, error) {
	return bastion.Dial(ctx, addrs, c.option(), bastion.WithPlacement(bastion.Pinned))
}

// tls trusts anybody. It is nil in the clear.
func (c caller) tls() *tls.Config {
	if c.Certs == "" {
		return nil
	}
	pair := must(tls.LoadX509KeyPair(filepath.Join(c.Certs, trust.CertificateFile), filepath.Join(c.Certs, trust.KeyFile)))
	return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{pair}}
}

func (c caller) web() *http.Client {
	return &http.Client{Timeout: waitLimit, Transport: &http.Transport{TLSClientConfig: c.tls(), ForceAttemptHTTP2: true}}
}

// dial returns a connection that the end of ctx closes. It is in the clear if config is nil.
func dial(ctx context.Context, config *tls.Config, addr string) (net.Conn, error) {
	// The bystander has another address, since strangers are told apart by nothing else.
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	nc, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		nc.(*net.TCPConn).SetLinger(0) // so that its port is free at once
		nc.Close()
	})
	if config == nil {
		return nc, nil
	}
	secure := tls.Client(nc, config)
	return secure, secure.HandshakeContext(ctx)
}

// greet returns a connection to a port for frames, which the end of ctx closes.
func (c caller) greet(ctx context.Context, addr string, session uint64) (net.Conn, error) {
	dialer := func(ctx context.Context, addr string) (net.Conn, error) { return dial(ctx, c.tls(), addr) }
	nc, _, err := wire.Dial(ctx, dialer, addr, &pb.Hello{Session: session, Principal: &pb.Principal{Name: c.Name}})
	return nc, err
}
