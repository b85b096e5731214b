package group

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// A Change is how a group differs from what was last told of it. Both lists are sorted, and no address is in both.
type Change struct{ Joined, Left []string }

// Changes is Follow for a large group: what it costs follows the changes, and not the members. Its first Change
// has all the members as joined. After each, the addresses told so far are what Members returned at that moment.
// With an error the Change is empty. When the error passes, a Change leads on from before it, and may be empty too.
func Changes(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[Change, error] {
	return changesIn(viewOf(dir).Follow(ctx, c))
}

// Follow yields what Members returns, now and whenever that changes, until ctx ends, the client
// is closed or the cell is replaced. It may merge changes, but never misses the latest.
// bastion.ErrJeopardy and bastion.ErrExpired are states like any other, and pass. So may
// bastion.ErrPermission and bastion.ErrLimit. Each slice is the caller's own.
func Follow(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[[]string, error] {
	return accumulated(Changes(ctx, c, dir))
}

// Watch is Follow, but ends with c's session.
func Watch(ctx context.Context, c *bastion.Client, dir string) iter.Seq2[[]string, error] {
	return accumulated(changesIn(viewOf(dir).InSession(ctx, c)))
}

func viewOf(dir string) recipe.View[bastion.Listing] {
	return recipe.View[bastion.Listing]{
		Path:  dir,
		Watch: (*bastion.Client).WatchChildren,
		Read:  list,
		Same:  func(a, b bastion.Listing) bool { return a.Version == b.Version },
	}
}

// changesIn yields how the members of each listing differ from those of the last.
func changesIn(listings iter.Seq2[bastion.Listing, error]) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		var last bastion.Listing
		isTold := false // the caller's last news was of that listing
		for listing, err := range listings {
			var change Change
			if err == nil {
				change = between(last, listing)
				last = listing
			}
			isNews := err != nil || !isTold || len(change.Joined)+len(change.Left) > 0
			if isNews && !yield(change, err) {
				return
			}
			isTold = err == nil
		}
	}
}

// between compares two listings of a group. An address may have several files, and is a member while it has any.
func between(old, next bastion.Listing) (change Change) {
	if old.Len() == 0 {
		return Change{Joined: recipe.MembersIn(next)}
	}
	var touched []string
	for e := range next.ChangesSince(old) {
		e.Ephemeral = true // it may have been
		if address, ok := recipe.MemberAddress(e); ok {
			touched = append(touched, address)
		}
	}
	slices.Sort(touched)
	for _, address := range slices.Compact(touched) {
		switch was, is := hasMember(old, address), hasMember(next, address); {
		case is && !was:
			change.Joined = append(change.Joined, strings.Clone(address)) // or each would keep part of its own listing in memory
		case was && !is:
			change.Left = append(change.Left, address)
		}
	}
	return change
}

func hasMember(listing bastion.Listing, address string) bool {
	prefix := address + recipe.MemberSeparator
	for e := range listing.From(prefix) {
		if !strings.HasPrefix(e.Name, prefix) {
			break
		}
		if its, _ := recipe.MemberAddress(e); its == address {
			return true
		}
	}
	return false
}

// accumulated yields the members after each change.
func accumulated(changes iter.Seq2[Change, error]) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		var members []string
		changes(func(change Change, err error) bool {
			members = change.apply(members)
			if err != nil || len(members) == 0 {
				return yield(nil, err)
			}
			return yield(slices.Clone(members), nil)
		})
	}
}

// apply changes sorted members in place. It moves each at most twice, and compares few.
func (c Change) apply(members []string) []string {
	kept, rest := members[:0], members
	for _, address := range c.Left {
		at, _ := slices.BinarySearch(rest, address)
		kept = append(kept, rest[:at]...)
		rest = rest[at+1:]
	}
	kept = append(kept, rest...)
	members = append(kept, c.Joined...)
	unmoved := len(kept)
	for i, address := range slices.Backward(c.Joined) {
		at, _ := slices.BinarySearch(members[:unmoved], address)
		copy(members[at+i+1:], members[at:unmoved])
		members[at+i] = address
		unmoved = at
	}
	return members
}
