package state

// For operators: every principal's account, a bounded number at a time. Slots differ from replica to replica.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/bastion/internal/pb"
)

// inSlots returns the accounts, some nil, in so many slots from a cursor on. It returns the next cursor too, which is 0 at either end.
func (at *AccountTable) inSlots(from uint32, n int) (_ []*account, next uint32) {
	all := at.bySlot.values
	rest := all[min(int(from), len(all)):]
	if len(rest) <= n {
		return rest, 0
	}
	return rest[:n], from + uint32(n)
}

// Page describes the accounts in so many slots from a cursor on, and returns the next cursor, or 0 at the end.
func (at *AccountTable) Page(from uint32, slots int) (page []*pb.Account, next uint32) {
	accounts, next := at.inSlots(from, slots)
	for _, a := range accounts {
		if a != nil {
			page = append(page, at.describe(a))
		}
	}
	return page, next
}

// WithQuotas describes the principals that have quotas of their own, whether or not they use anything.
func (at *AccountTable) WithQuotas() (all []*pb.Account) {
	for _, principal := range slices.Sorted(maps.Keys(at.quotaSums)) {
		if principal != pb.Everyone {
			all = append(all, at.describe(cmp.Or(at.byName[principal], &account{name: principal})))
		}
	}
	return all
}

func (at *AccountTable) describe(a *account) *pb.Account {
	described := a.message()
	if q := at.quotaOf(a.name); q != nil {
		described.Limits = &pb.Account_Amounts{Bytes: q.Bytes, Files: q.Files, Sessions: q.Sessions, Interests: q.Interests, Writes: q.Writes}
	}
	return described
}

func (a *account) message() *pb.Account {
	used := &pb.Account_Amounts{Bytes: uint64(a.bytes), Files: uint64(a.files), Sessions: uint64(len(a.sessions)), Interests: uint64(a.interests)}
	return &pb.Account{Principal: a.name, Used: used}
}

// Resources names the cell's limits, in the order of a ByResource.
var Resources = [...]string{"disk", "memory", "session_disk", "session_memory"}

// A ByResource has a number of bytes for each of Resources.
type ByResource [len(Resources)]int

// MaxRanked is how many tenants a Ranking has.
const MaxRanked = 5

// A Ranking finds the principals with the largest shares of any one limit, by going round the accounts a few at a time.
type Ranking struct {
	// Largest is from the last whole round, largest first. It is replaced, and never changed.
	Largest []*pb.Headroom_Tenant

	found []*pb.Headroom_Tenant // in this round
	next  uint32
}

// Step looks at so many more slots. A limit of zero is none.
func (r *Ranking) Step(s *View, limits ByResource, slots int) {
	accounts, next := s.Accounts.inSlots(r.next, slots)
	by := s.meta.reckoning()
	for _, a := range accounts {
		if a == nil || a.name == legacyPrincipal.Name && a.files <= 1 { // which then has only the root
			continue
		}
		files, sessions := a.footprints[by].total(), withLog(a.weight, a.logBytes, by)
		resource, share := largestShare(ByResource{files.Disk, files.Memory, sessions.Disk, sessions.Memory}, limits)
		if share > 0 && (len(r.found) < MaxRanked || share > r.found[MaxRanked-1].Share) {
			r.add(&pb.Headroom_Tenant{Account: a.message(), Resource: resource, Share: share})
		}
	}
	if r.next = next; next == 0 {
		r.Largest, r.found = r.found, nil
	}
}

func (r *Ranking) add(t *pb.Headroom_Tenant) {
	// One that has left and returned during the round may be met twice.
	r.found = slices.DeleteFunc(r.found, func(old *pb.Headroom_Tenant) bool { return old.Account.Principal == t.Account.Principal })
	place := len(r.found)
	for place > 0 && r.found[place-1].Share < t.Share {
		place--
	}
	r.found = slices.Insert(r.found, place, t)
	r.found = r.found[:min(len(r.found), MaxRanked)]
}

func largestShare(used, limits ByResource) (resource string, largest float64) {
	for i, limit := range limits {
		if share := float64(used[i]) / float64(limit); limit > 0 && share > largest {
			resource, largest = Resources[i], share
		}
	}
	return resource, largest
}
