package agent

// An agent has few descriptors if its limit is low, and a call with a session takes two. Renewals must find room however many other calls
// there are, or one program would cost another its locks. So half of the descriptors are for callers' connections, and the last of those only for renewals.

import (
	"net/http"
	"slices"

	"github.com/tallowmere/bastion/internal/front/gateway"
	"github.com/tallowmere/bastion/internal/net/fair"
)

// One in renewalsPart of the callers' connections is kept for renewals, releases and probes.
const renewalsPart = 8

// keepRoom refuses other calls while there is only that room left, and has each caller hang up after its answer.
func keepRoom(connections *fair.EvictingPool, onFull func(), next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		use := connections.Usage()
		isCrowded := use.Held > use.Capacity-use.Capacity/renewalsPart
		if !isCrowded {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		if gateway.KeepsOrFreesLocks(r) || slices.Contains([]string{"/livez", "/readyz", "/metrics"}, r.URL.Path) {
			next.ServeHTTP(w, r)
			return
		}
		onFull()
		gateway.RefuseAsFull(w, r)
	}
}
