package dns

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestRefusalForAnUnreadableRootIsLogged(t *testing.T) {
	t.Parallel()
	cell := bastiontest.Start(t)
	expect.That(cell.Dial().SetACL(cell.Context(), "/", bastion.ACL{Read: "nobody"})).OK(t)
	var log strings.Builder
	s := expect.That(Listen(Config{Listen: "127.0.0.1:0", Zone: "cell.test", Logger: slog.New(slog.NewTextHandler(&log, nil))})).OK(t)
	defer s.udp.Close()
	defer s.tcp.Close()
	s.client.Store(cell.Dial(bastion.WithPrincipal("dns", false)))

	code := dns.RcodeServerFailure
	for code == dns.RcodeServerFailure && cell.Context().Err() == nil { // a slow machine can time a question out
		code = s.answer("", question("A workers.cell.test").Question[0], new(dns.Msg))
	}
	expect.Equal(t, dns.RcodeToString[code], "REFUSED")
	if got := log.String(); !strings.Contains(got, "workers.cell.test") || !strings.Contains(got, "--root") {
		t.Errorf("it logged %q, want the name and the advice", got)
	}
}
