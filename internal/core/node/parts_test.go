package node

import (
	"errors"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestAuditorConcludesFromTheVotersDigests(t *testing.T) {
	ours, other := &pb.Program{Release: "ours"}, &pb.Program{Release: "other"}
	for what, c := range map[string]struct {
		hashes  []uint64 // of b and c; ours is 1
		program *pb.Program
		want    error
		inDoubt bool
	}{
		"a majority agree with us":      {[]uint64{1, 2}, ours, nil, false},
		"one differs and one is silent": {[]uint64{2}, ours, nil, true},
		"our own release outvotes us":   {[]uint64{2, 2}, ours, ErrDiverged, true},
		"another release outvotes us":   {[]uint64{2, 2}, other, ErrDisputed, true},
		"all differ":                    {[]uint64{2, 3}, ours, ErrDisputed, true},
	} {
		as, voters := newAuditor("a", ours, time.Second), votersNamed("abc")
		err := as.addOwn(voters[0].ID, &pb.PeerDigest{Index: 7, Hash: 1, Program: ours}, voters, &pb.Audit{}, state.NewWith(state.ContentsLimits{}))
		for i, hash := range c.hashes {
			err = errors.Join(err, as.add(keyOf(voters[i+1]), &pb.PeerDigest{Index: 7, Hash: hash, Program: c.program}))
		}
		if !errors.Is(err, c.want) || as.inDoubt() != c.inDoubt {
			t.Errorf("%s: it concludes %v, and is in doubt: %v", what, err, as.inDoubt())
		}
	}
}

func TestTheLinkWithTheLowerClaimIsTheOlder(t *testing.T) {
	var ps proxyLinks
	ps.add(0, 1)
	ps.add(0, 2)
	if older, newer := ps.takeClaim(ps.find(1), &pb.LinkClaim{Proxy: 7, Number: 5}); older != noLink || newer != 1 {
		t.Errorf("the first claim replaces link %d with %d", older, newer)
	}
	if older, newer := ps.takeClaim(ps.find(2), &pb.LinkClaim{Proxy: 7, Number: 4}); older != 2 || newer != 1 {
		t.Errorf("a claim that was held up replaces link %d with %d", older, newer)
	}
}
