package agent

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestOwnerOfASocket(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		l, err := net.Listen("tcp", addr)
		if err != nil && addr[0] == '[' {
			continue // this machine has no IPv6
		}
		expect.Is(t, err, nil)
		defer l.Close()
		nc := expect.That(net.Dial("tcp", l.Addr().String())).OK(t)
		from, to := nc.LocalAddr().(*net.TCPAddr).AddrPort(), l.Addr().(*net.TCPAddr).AddrPort()
		expect.Equal(t, expect.That(ownerOf(from, to)).OK(t), uint32(os.Geteuid()))
		expect.That(ownerOf(to, to)).Fails(t, errHungUp) // only a listener is there
		nc.Close()
		expect.That(ownerOf(from, to)).Fails(t, errHungUp)
	}
}

func TestUserWhoIsNotNamedIsRefused(t *testing.T) {
	l := expect.That(listen("127.0.0.1:0", []string{"4242"}, slog.New(slog.DiscardHandler))).OK(t).(*userListener)
	expect.Equal(t, l.users, []uint32{uint32(os.Geteuid()), 4242})
	l.users = l.users[1:] // as if the agent were another user's
	server := &http.Server{Handler: http.NotFoundHandler()}
	go server.Serve(l)
	defer server.Close()
	response := expect.That(http.Get("http://" + l.Addr().String())).OK(t)
	defer response.Body.Close()
	advice := string(expect.That(io.ReadAll(response.Body)).OK(t))
	if response.StatusCode != http.StatusForbidden || !strings.Contains(advice, "--allow") {
		t.Errorf("got %s: %s", response.Status, advice)
	}
}

func TestUserThatANamespaceDoesNotMapIsNobodyInParticular(t *testing.T) {
	own := os.Geteuid()
	for table, wantAdmitted := range map[string]bool{
		"         0          0 4294967295\n": true,
		fmt.Sprintf("%d 1500 1\n", own):      false,
		"":                                   false,
	} {
		l := expect.That(listen("127.0.0.1:0", nil, slog.New(slog.DiscardHandler))).OK(t).(*userListener)
		defer l.Close()
		l.mapping = expect.That(parseUserMapping(table, fmt.Sprintln(own))).OK(t) // as if the agent were nobody
		nc := expect.That(net.Dial("tcp", l.Addr().String())).OK(t)
		defer nc.Close()
		if err := l.admit(nc.LocalAddr().(*net.TCPAddr).AddrPort(), l.Addr().(*net.TCPAddr).AddrPort()); (err == nil) != wantAdmitted {
			t.Errorf("with the map %q it says %v", table, err)
		}
	}
	partial := expect.That(parseUserMapping("1500 1500 1\n", "65534\n")).OK(t)
	expect.Equal(t, []bool{partial.isUnknown(1500), partial.isUnknown(1501), partial.isUnknown(65534)}, []bool{false, true, true})
}
