//go:build !novoids

package system

import "github.com/tallowmere/bastion"

// CountsVoids says that the client which the lab was built with counts its voided caches.
const CountsVoids = true

func voidsOf(s bastion.Stats) (voided, revalidated uint64) { return s.Voided, s.Revalidated }
