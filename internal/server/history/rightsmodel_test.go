package history_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
)

// A modelWrite is one to a quiet file, and whether alice could then read that.
type modelWrite struct {
	revision  uint64
	value     string
	couldRead bool
}

// The list and the directory above the file are busy, so the history drops their old versions. The file loses none.
func TestAReaderIsToldOfEveryEventThatItMaySeeAndGivenNoOther(t *testing.T) {
	for _, loss := range []string{"none", "purge", "trim"} {
		t.Run(loss, func(t *testing.T) {
			c := startCell(t, 1, replica.Config{HistoryMiB: 4})
			dice, padding := rand.New(rand.NewPCG(1, 2)), ""
			if loss == "trim" {
				padding = strings.Repeat("\n# "+strings.Repeat("x", 200), 800)
			}
			c.do(write("/acl/team", "alice"), bastion.OpMkdir("/d"), readers("/d", "team"))
			var writes []modelWrite
			for i := range 60 {
				member := []string{"alice", "alice", "bob"}[dice.IntN(3)]
				c.do(write("/acl/team", member+padding))
				value := fmt.Sprint(i)
				writes = append(writes, modelWrite{c.do(write("/d/f", value)), value, member == "alice"})
				if loss == "purge" && i == 30 {
					_, err := c.root.Purge(c.ctx, "/acl")
					is(t, err, nil)
				}
			}
			c.do(write("/acl/team", "alice"))
			isGap := func(r bastion.Record) bool { return r.Kind == bastion.RecordGap }
			c.until("the list is trimmed", func() bool { return loss != "trim" || slices.ContainsFunc(c.records(c.root, "/acl"), isGap) })

			alice := c.as("alice")
			records := c.records(alice, "/d")
			if slices.ContainsFunc(records, isGap) != (loss != "none") {
				t.Errorf("whether there is a gap is wrong in %+v", records)
			}
			for _, w := range writes {
				isShown := slices.ContainsFunc(records, func(r bastion.Record) bool { return r.Kind == bastion.RecordPut && r.Revision == w.revision })
				isInGap := slices.ContainsFunc(records, func(r bastion.Record) bool { return isGap(r) && r.Revision <= w.revision && w.revision <= r.Until })
				if isShown && !w.couldRead || w.couldRead && !isShown && !isInGap {
					t.Errorf("%+v is shown: %v; is in a gap: %v", w, isShown, isInGap)
				}
				switch f, err := alice.ReadAt(c.ctx, "/d/f", w.revision); {
				case err == nil && w.couldRead && f.Data == w.value:
				case errors.Is(err, bastion.ErrPermission) && !w.couldRead:
				case errors.Is(err, bastion.ErrMissed) && loss != "none" && w.revision < writes[len(writes)-1].revision:
				default:
					t.Errorf("%+v is read as %q, %v", w, f.Data, err)
				}
			}
		})
	}
}

func TestTheReleaseOfALockIsShownThoughItsDirectoryHasGone(t *testing.T) {
	c := startCell(t, 1, replica.Config{})
	c.do(bastion.OpMkdir("/d"), readers("/d", bastion.Everyone))
	c.do(write("/d/sub/lock", ""))
	lock, err := c.root.Acquire(c.ctx, "/d/sub/lock")
	is(t, err, nil)
	c.do(bastion.OpDelete("/d/sub/lock"), bastion.OpDelete("/d/sub"))
	c.do(write("/other", ""))
	is(t, lock.Release(c.ctx), nil)
	if records := c.records(c.as("alice"), "/d"); records[len(records)-1].Kind != bastion.RecordRelease {
		t.Errorf("got %+v", records)
	}
}
