package relay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
)

func TestNewMasterHearsOfAddressesAtOnePaceHoweverLargeTheFleet(t *testing.T) {
	const perSecond = int(time.Second / timePerLocation)
	for _, fleet := range []struct{ proxies, clientsEach int }{{8, 4000}, {80, 12_500}} {
		u := &uplink{master: "master"}
		addr := netip.MustParseAddrPort("10.0.0.1:5000")
		for range fleet.clientsEach {
			u.locations.earlier = append(u.locations.earlier, &client{token: 1, addr: addr})
		}
		told, now := 0, clock.Instant(1)
		tellFor := func(d time.Duration) {
			for end := now.Add(d); now < end; now = now.Add(10 * time.Millisecond) {
				told += len(u.takeLocations(now, fleet.proxies).GetLocations())
			}
		}
		tellFor(2 * time.Second)
		if all := told * fleet.proxies; all < perSecond || all > 2*perSecond+fleet.proxies*earlierPerBatch {
			t.Errorf("%d proxies told of %d in two seconds", fleet.proxies, all)
		}
		u.queueLocation(&client{token: 2, addr: addr})
		got := u.takeLocations(now, fleet.proxies).GetLocations()
		if len(got) == 0 || got[0].Session != 2 {
			t.Fatal("a new connection waits behind the earlier ones")
		}
		told += len(got) - 1
		tellFor(70 * time.Second)
		if told != fleet.clientsEach {
			t.Errorf("a proxy told of %d of its %d clients", told, fleet.clientsEach)
		}
	}
}
