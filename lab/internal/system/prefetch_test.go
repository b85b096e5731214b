package system

import (
	"testing"

	"github.com/tallowmere/bastion"
)

func TestTheClientsDriverIsFound(t *testing.T) {
	if hitPrefetcherOf(&bastion.Client{}) == nil {
		t.Error("the lab would no longer prefetch for cache hits")
	}
}
