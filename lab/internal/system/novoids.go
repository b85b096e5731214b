//go:build novoids

package system

import "github.com/tallowmere/bastion"

// CountsVoids is false for the client of an earlier commit: see build-against.sh.
const CountsVoids = false

func voidsOf(bastion.Stats) (voided, revalidated uint64) { return 0, 0 }
