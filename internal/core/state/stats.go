package state

import (
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A Size is how much the state holds.
type Size struct {
	Interests, Nodes, Bytes, SessionMemory, SessionDisk int
	Footprint                                           Footprint
}

// Size takes constant time.
func (s *View) Size() Size {
	sessions := withLog(s.Accounts.sessionWeight, s.Accounts.logBytes, s.meta.reckoning())
	return Size{s.Interests.count, s.tree.nodes.len(), s.tree.bytes, sessions.Memory, sessions.Disk, s.Accounts.footprints[s.meta.reckoning()].total()}
}

// Summary describes a session, but for what only the master knows.
func (sess *Session) Summary() *pb.SessionSummary {
	return &pb.SessionSummary{
		Id: sess.ID, Principal: sess.Principal(), Evicted: sess.Evicted,
		Locks: uint32(sess.claims.len()), Ephemerals: uint32(sess.ephemerals.len()), Interests: uint32(len(sess.interests)),
	}
}

// Detail lists, in order, up to limit of each kind of thing that a session has.
func (s *View) Detail(sess *Session, limit int) *pb.SessionDetail {
	d := &pb.SessionDetail{}
	var claims []*Claim
	for c := range sess.claims.from(0) {
		if len(claims) == limit {
			break
		}
		claims = append(claims, c)
	}
	d.Claims = listClaims(claims)
	for path := range sess.ephemerals.from("") {
		if len(d.Ephemerals) == limit {
			break
		}
		d.Ephemerals = append(d.Ephemerals, strings.ToValidUTF8(path[:min(len(path), name.MaxPath)], "")) // so that they fit in a frame
	}
	for _, in := range sess.interests[:min(len(sess.interests), limit)] {
		d.Interests = append(d.Interests, s.Interests.topic(in).name)
	}
	slices.Sort(d.Interests)
	return d
}

// InterestCount returns how many names the session may cache.
func (sess *Session) InterestCount() int { return len(sess.interests) }
