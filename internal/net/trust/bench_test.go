package trust_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"testing"
	"time"
)

// BenchmarkHandshake prices the choices of journal/tls.md. It reports the time
// that the server computes, and the bytes that both ends send.
func BenchmarkHandshake(b *testing.B) {
	for _, key := range []string{"p256", "ed25519"} {
		for _, exchange := range []tls.CurveID{tls.X25519, tls.X25519MLKEM768} {
			for _, resume := range []bool{false, true} {
				b.Run(fmt.Sprintf("%s/%v/resume=%v", key, exchange, resume), func(b *testing.B) {
					server, client := configs(b, key)
					server.CurvePreferences = []tls.CurveID{exchange}
					client.CurvePreferences = server.CurvePreferences
					if resume {
						client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
					}
					var total meter
					for b.Loop() {
						total.handshake(b, server, client)
					}
					b.ReportMetric(float64(total.busy.Microseconds())/float64(b.N), "server-µs/op")
					b.ReportMetric(float64(total.bytes)/float64(b.N), "bytes/op")
				})
			}
		}
	}
}

func configs(b *testing.B, kind string) (server, client *tls.Config) {
	issue := func(template *x509.Certificate, signer *tls.Certificate) tls.Certificate {
		var key crypto.Signer
		if key, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); kind == "ed25519" {
			_, key, _ = ed25519.GenerateKey(nil)
		}
		if signer == nil {
			signer = &tls.Certificate{Leaf: template, PrivateKey: key}
		}
		template.NotAfter, template.BasicConstraintsValid = time.Now().Add(time.Hour), true
		der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
		must(b, err)
		leaf, _ := x509.ParseCertificate(der)
		return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}
	}
	ca, pool := issue(&x509.Certificate{IsCA: true}, nil), x509.NewCertPool()
	pool.AddCert(ca.Leaf)
	server = &tls.Config{
		Certificates: []tls.Certificate{issue(&x509.Certificate{DNSNames: []string{"cell"}}, &ca)},
		ClientAuth:   tls.RequireAndVerifyClientCert, ClientCAs: pool, RootCAs: pool, ServerName: "cell",
	}
	return server, server.Clone()
}

// A meter is the server's end of a connection. It counts the time between its reads and writes.
type meter struct {
	net.Conn
	busy  time.Duration
	bytes int
}

func (m *meter) Read(p []byte) (int, error)  { return m.wait(m.Conn.Read, p) }
func (m *meter) Write(p []byte) (int, error) { return m.wait(m.Conn.Write, p) }

func (m *meter) wait(io func([]byte) (int, error), p []byte) (int, error) {
	began := time.Now()
	n, err := io(p)
	m.busy, m.bytes = m.busy-time.Since(began), m.bytes+n
	return n, err
}

func (m *meter) handshake(b *testing.B, server, client *tls.Config) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	defer l.Close()
	done := make(chan struct{})
	go func() {
		defer close(done)
		if conn, err := tls.Dial("tcp", l.Addr().String(), client); err == nil {
			conn.Read(make([]byte, 1)) // and so the ticket
			conn.Close()
		}
	}()
	m.Conn, err = l.Accept()
	must(b, err)
	began := time.Now()
	must(b, tls.Server(m, server).Handshake())
	m.busy += time.Since(began)
	m.Conn.Close()
	<-done
}
