package sim

import (
	"slices"

	"github.com/tallowmere/bastion/internal/clock"
)

func (w *world) handOver() {
	w.handOverTo(pick(w.dice, "", pick(w.dice, w.replicas...).name))
}

func (w *world) handOverTo(to string) {
	if m := w.master(); m != nil {
		m.post(func(now clock.Instant) {
			w.note("%s hands over to %q: %v", m.name, to, m.node.HandOver(now, to))
			w.provoke(m)
		})
	}
}

// changeMembers moves between the cell's size and one more, both of which
// allow for as many bad disks. A replica that is removed keeps running.
func (w *world) changeMembers() {
	m := w.master()
	if m == nil {
		return
	}
	r := pick(w.dice, w.replicas...)
	m.post(func(now clock.Instant) {
		if m.disk.saved.at.Index < w.ledger.reformed {
			return // its store does not yet say who the members are
		}
		members := m.disk.saved.at.Members()
		if len(members) == w.settings.replicas {
			r = w.replicas[slices.IndexFunc(w.replicas, func(r *replica) bool { return !listed(m.node.Replicas(), r.name) })]
			err := m.node.AddMember(now, r.name, address(r.name).Addr)
			w.note("%s adds %s: %v", m.name, r.name, err)
			if err == nil {
				w.after(0, r.startEmpty)
			}
			return
		}
		for _, member := range members {
			if member.Learner {
				r = w.replica(member.Name)
			}
		}
		w.note("%s removes %s: %v", m.name, r.name, m.node.RemoveMember(now, r.name))
	})
}

// startEmpty starts a replica afresh, as it must be if it has been a member before.
func (r *replica) startEmpty() {
	if r.boot != 0 {
		r.crash(true)
		r.disk.image, r.disk.backups, r.disk.bad = image{}, []image{{}}, false
	}
	r.start()
}

// vouch is an operator's word for a disk, and is true.
func (w *world) vouch() {
	r := pick(w.dice, w.replicas...)
	r.post(func(now clock.Instant) {
		if !r.disk.bad {
			w.note("an operator vouches for %s: %v", r.name, r.node.Vouch(now))
		}
	})
}
