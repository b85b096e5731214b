package bastion_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/proxy"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// By that a new caller can tell that the name has not been moved, and so greets fewer proxies.
func TestCellSaysWhereAProxyWithANameListens(t *testing.T) {
	t.Parallel()
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	defer cell.Close()
	p := expect.That(proxy.Start(proxy.Config{Listen: "127.0.0.1:0", Advertise: "localhost:1", Cell: cell.Addrs(), Logger: slog.New(slog.DiscardHandler)})).OK(t)
	defer p.Close()
	expect.Eventually(t, "a replica gives the proxy's name and its IP address", func() bool {
		nc, w, err := wire.Dial(t.Context(), wire.DialerFrom(nil), cell.Addrs(), &pb.Hello{WantsAllProxies: true})
		if err != nil {
			return false
		}
		defer nc.Close()
		return slices.Equal(w.LiveProxies, []string{"localhost:1"}) && slices.Equal(w.NamedProxyIps, []string{p.Addr()})
	})
}
