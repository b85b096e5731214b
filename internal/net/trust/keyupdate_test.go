package trust_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/test/rawtls"
)

// receive has a stranger send records to a web port and then hang up, and returns what the server reads.
func receive(t *testing.T, records func(*rawtls.Sealer) []byte) (string, error) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l := newCell(t).load("proxy", "p1").Listener(tcp, trust.Port{Web: true, Log: discard})
	defer l.Close()
	raw, err := plain(t.Context(), tcp.Addr().String())
	must(t, err)
	defer raw.Close()
	sealer, err := rawtls.Handshake(raw, &tls.Config{InsecureSkipVerify: true})
	if errors.Is(err, rawtls.ErrOtherCipher) {
		t.Skip(err)
	}
	must(t, err)
	_, err = raw.Write(records(sealer))
	must(t, errors.Join(err, raw.(*net.TCPConn).CloseWrite()))
	nc, err := l.Accept()
	must(t, err)
	defer nc.Close()
	data, err := io.ReadAll(nc)
	return string(data), err
}

func TestAFloodOfKeyUpdatesEndsTheConnection(t *testing.T) {
	data, err := receive(t, func(s *rawtls.Sealer) (out []byte) {
		for range 100 {
			out = s.AppendData(s.AppendKeyUpdate(out), []byte("x"))
		}
		return out
	})
	if !errors.Is(err, trust.ErrEmptyRecords) || len(data) > 3 {
		t.Errorf("the server made %d key updates, and then had the error %v", len(data), err)
	}
}

func TestOneKeyUpdateIsAllowed(t *testing.T) {
	data, err := receive(t, func(s *rawtls.Sealer) (out []byte) {
		for _, word := range []string{"a", "b", "c"} {
			out = s.AppendData(out, []byte(word))
		}
		return s.AppendData(s.AppendKeyUpdate(out), []byte("d"))
	})
	if data != "abcd" || err != nil {
		t.Errorf("the server read %q, and had the error %v", data, err)
	}
}
