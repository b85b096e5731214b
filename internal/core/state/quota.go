package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/pb"
)

// maxQuotas keeps the list of them within a frame.
const maxQuotas = 2048

// A quota refuses only what would add to an account, so a principal that is
// over one can always delete, shrink, release and close (Q1).

// Quota returns the limits on a session's principal, or nil if it has none.
func (at *AccountTable) Quota(sess *Session) *pb.Quota {
	if len(at.quotas)+len(at.quotaSums) == 0 || sess.Admin() {
		return nil
	}
	return at.quotaOf(sess.Principal())
}

func (at *AccountTable) quotaOf(principal string) *pb.Quota {
	at.verifyQuota(principal)
	if q := at.quotas[principal]; q != nil {
		return q
	}
	at.verifyQuota(pb.Everyone)
	return at.quotas[pb.Everyone]
}

// replaceQuota gives a principal a quota of its own, or none if q is nil.
func (at *AccountTable) replaceQuota(principal string, q *pb.Quota) {
	at.sum += quotaSum(q) - at.quotaSums[principal]
	if q == nil {
		delete(at.quotas, principal)
		delete(at.quotaSums, principal)
		return
	}
	at.quotas[principal] = q
	at.quotaSums[strings.Clone(principal)] = quotaSum(q)
}

// exceeds reports whether adding to what is used would break a limit; 0 is none.
func exceeds(limit uint64, used, added int) bool {
	return limit != 0 && added > 0 && uint64(used+added) > limit // mutant:Q1-exceeds
}

// OverQuota is the error that names a limit.
func OverQuota(principal string, limit uint64, unit string) *pb.Error {
	return pb.Errorf(pb.Code_LIMIT, "%s would be over its quota of %d %s; see 'bastion quota show %[1]s'", principal, limit, unit)
}

// checkQuota refuses a draft that its session's principal has no room for.
// Nobody else's account can grow by it. If the principal has no room to take
// over another's file, it may still shrink that, and leave it with the other.
func (d *draft) checkQuota() *pb.Error {
	err := d.overQuota()
	if err != nil && d.state.meta.version >= ownGrowthVersion {
		d.keepWriters()
		return d.overQuota()
	}
	return err
}

func (d *draft) overQuota() *pb.Error {
	q, a := d.state.Accounts.Quota(d.session), d.session.account
	if q == nil {
		return nil
	}
	var added fileUsage
	used, _ := d.drafter.usageOf(a)
	isOver := q.Files != 0 && uint64(used.files) > q.Files
	for e := range d.edits.made {
		if e.next != nil && e.next.writer == a {
			added.count(e.next, +1)
		}
		if e.old != nil && e.old.writer == a {
			if isOver && d.freesNoFile(e.path, e.next) {
				added.files++
			}
			added.count(e.old, -1)
		}
	}
	switch {
	case exceeds(q.Files, used.files, added.files) && !d.isClaimWithoutRoom(isOver):
		return OverQuota(a.name, q.Files, "files")
	case exceeds(q.Bytes, used.bytes, added.bytes):
		return OverQuota(a.name, q.Bytes, "bytes")
	}
	return nil
}

// A consumer of a queue claims an item by making an empty ephemeral file beside it. That is the first step in making room,
// so from this cell version it needs none. Each file can have one such claim, so they at most double a principal's files.
const freeClaimsVersion = 7

// isClaimWithoutRoom reports whether the draft only claims an item, and may do so beyond the quota of files.
// Others' items are not bounded by that quota, so for those it may be passed by one file.
func (d *draft) isClaimWithoutRoom(isOverAlready bool) bool {
	claims := 0
	for e := range d.edits.made {
		if e.old.sameInstance(e.next) && e.old.writer == e.next.writer {
			continue // such as the directory
		}
		itemPath, isClaim := strings.CutSuffix(e.path, pb.TakenSuffix)
		isNewAndEmpty := e.old == nil && e.next != nil && e.next.size() == 0
		if !isClaim || !isNewAndEmpty || e.next.owner == 0 {
			return false
		}
		item := d.peek(itemPath)
		if item == nil || item.owner != 0 {
			return false
		}
		if isOverAlready && item.writer != d.session.account {
			return false
		}
		claims++
	}
	return claims == 1 && d.state.Version() >= freeClaimsVersion
}

// freesNoFile reports whether an edit removes a claim, or an item from under one. If those made room for
// other files, a principal could trade them for new items, claim those, and so grow for ever.
func (d *draft) freesNoFile(path string, next *node) bool {
	if d.state.Version() < freeClaimsVersion {
		return false
	}
	if strings.HasSuffix(path, pb.TakenSuffix) {
		return next == nil || next.instance == d.revision
	}
	return next == nil && d.peek(path+pb.TakenSuffix) != nil
}

// AdmitSession refuses a principal that has all the sessions that it may.
func (at *AccountTable) AdmitSession(p *pb.Principal) *pb.Error {
	limit := at.quotaOf(p.GetName()).GetSessions()
	if a := at.byName[p.GetName()]; a != nil && p.GetRole() != pb.Principal_ADMIN && exceeds(limit, len(a.sessions), 1) {
		return OverQuota(a.name, limit, "sessions")
	}
	return nil
}

// CanAddInterest reports whether a session may gain an interest in one more name.
func (at *AccountTable) CanAddInterest(sess *Session) bool {
	q := at.Quota(sess)
	return len(sess.interests) < MaxInterests && (q == nil || !exceeds(q.Interests, sess.account.interests, 1))
}

// spareInterests returns nil unless the session's principal has a quota of them.
func (at *AccountTable) spareInterests(sess *Session) *uint64 {
	limit := at.Quota(sess).GetInterests()
	if limit == 0 {
		return nil
	}
	return new(limit - min(limit, uint64(sess.account.interests)))
}

// InterestLimit names the limit that leaves a session no room for an interest.
func (at *AccountTable) InterestLimit(sess *Session) *pb.Error {
	if len(sess.interests) >= MaxInterests {
		return pb.Errorf(pb.Code_LIMIT, "a session may cache or watch %d names at most", MaxInterests)
	}
	return OverQuota(sess.Principal(), at.Quota(sess).GetInterests(), "interests")
}

func (at *AccountTable) setQuota(sess *Session, q *pb.Quota, out *Outcome) *pb.Error {
	switch {
	case !sess.Admin():
		return pb.Errorf(pb.Code_PERMISSION, "%s may not set a quota: only administrators may", sess.Principal())
	case max(q.Bytes, q.Files, q.Sessions, q.Interests, q.Writes) == 0:
		at.replaceQuota(q.Principal, nil)
	case at.quotas[q.Principal] == nil && len(at.quotas) >= maxQuotas:
		return pb.Errorf(pb.Code_LIMIT, "a cell may have %d quotas at most; let the default, %q, stand for the usual one", maxQuotas, pb.Everyone)
	default:
		at.replaceQuota(q.Principal, q)
	}
	at.changes.mark(quotaKey(q.Principal))
	out.Notice = fmt.Sprintf("%s set the quota of %s to %d bytes, %d files, %d sessions, %d interests and %d writes a second (0 is no limit)",
		sess.Principal(), q.Principal, q.Bytes, q.Files, q.Sessions, q.Interests, q.Writes)
	return nil
}

// Usage says what a principal has, and may have. With no name it does so for
// all that have a quota of their own or, if no administrator asks, for the asker.
func (at *AccountTable) Usage(sess *Session, principal string) ([]*pb.Usage, *pb.Error) {
	principals := []string{cmp.Or(principal, sess.Principal())}
	if !sess.Admin() && principals[0] != sess.Principal() {
		return nil, pb.Errorf(pb.Code_PERMISSION, "%s may not see the quota of %s: only administrators may", sess.Principal(), principal)
	}
	if sess.Admin() && principal == "" {
		principals = slices.Sorted(maps.Keys(at.quotaSums))
	}
	all := make([]*pb.Usage, len(principals))
	for i, p := range principals {
		a := cmp.Or(at.byName[p], &account{})
		all[i] = &pb.Usage{
			Principal: p, Quota: at.quotaOf(p),
			Bytes: uint64(a.bytes), Files: uint64(a.files), Sessions: uint64(len(a.sessions)), Interests: uint64(a.interests),
		}
	}
	return all, nil
}

func (at *AccountTable) restoreQuota(principal string, value []byte) error {
	q := &pb.Quota{}
	err := decode(q, value)
	at.replaceQuota(principal, q)
	return err
}
