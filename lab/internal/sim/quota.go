package sim

import (
	"errors"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// The model knows when a quota of files is exceeded. Rates and interests depend
// on time and on the master, so of those it knows only who has ever had one.

var errLimit = &pb.Error{Code: pb.Code_LIMIT}

type quota struct {
	files                   uint64
	hadWrites, hadInterests bool
}

func (m *model) setQuota(session uint64, q *pb.Quota) pb.Code {
	if m.principals[session].Role != pb.Principal_ADMIN {
		return pb.Code_PERMISSION
	}
	old := m.quotas[q.Principal]
	m.quotas[q.Principal] = quota{q.Files, old.hadWrites || q.Writes != 0, old.hadInterests || q.Interests != 0}
	return succeeded
}

// overQuota reports whether a change adds to a principal's files, and leaves it too many (Q1).
func (m *model) overQuota(principal string, after files) bool {
	limit := m.quotas[principal].files
	return limit != 0 && after.writtenBy(principal) > max(limit, m.files.writtenBy(principal))
}

func (fs files) writtenBy(principal string) (n uint64) {
	for _, f := range fs {
		if f.writer == principal {
			n++
		}
	}
	return n
}

// refuseForRate is the result of a change that the master found over its rate (Q2).
func (l *ledger) refuseForRate(by request) result {
	l.reach(OverRate)
	if who := l.model.principals[by.session].Name; !l.model.quotas[who].hadWrites {
		l.fail("Q2", "request %d of %s is refused, though it has never had a rate", by.id, who)
	}
	return result{code: pb.Code_LIMIT}
}

// overInterests reports whether a watch has ended for want of room, as it may under a quota or with a small pool.
func (c *client) overInterests(err error) bool {
	return errors.Is(err, errLimit) && (c.ledger.model.quotas[c.who.Name].hadInterests || c.settings.sessionMemory != 0)
}

// setQuota sets a quota, which as often as not has no limit of each kind.
func (c *client) setQuota(now clock.Instant) {
	limit := func() uint64 { return pick[uint64](c.rng, 0, 0, 0, 1, 2, 4) }
	q := &pb.Quota{Principal: pick(c.rng, principals...), Files: limit(), Interests: limit(), Writes: limit()}
	c.pending++
	c.session.SetQuota(now, q, func(*pb.Reply, error) { c.pending-- })
}
