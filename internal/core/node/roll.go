package node

import (
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// RollClaimLife is for how long a replica keeps to a rolling restart that has stopped renewing its claim.
const RollClaimLife = 5 * time.Second

// A rollClaim keeps two rolling restarts apart. It is only in memory, since a roll claims every replica and restarts one at a time.
type rollClaim struct {
	id    uint64
	until clock.Instant
}

func (c *rollClaim) answer(now clock.Instant, r *pb.AdminRequest) *pb.AdminReply {
	switch {
	case r.ReleaseRoll != 0:
		if r.ReleaseRoll == c.id {
			c.until = now
		}
	case r.ClaimRoll != c.id && now < c.until:
		return &pb.AdminReply{Error: pb.Errorf(pb.Code_OVERLOADED, "another 'bastion roll' is under way: wait for it to end")}
	default:
		*c = rollClaim{id: r.ClaimRoll, until: now.Add(RollClaimLife)}
	}
	return &pb.AdminReply{}
}
