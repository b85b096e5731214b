package node_test

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/node"
	"github.com/tallowmere/bastion/internal/core/state"
)

func (r *replica) appendToLog(w consensus.Write) {
	if r.logging == nil {
		return // the test made this node itself
	}
	r.logging.Begin(w)
	defer r.logging.Synced()
	log := &r.log
	if w.Reset != nil {
		log.BaseIndex, log.BaseTerm, log.Entries = w.Reset.Index, w.Reset.Term, nil
	}
	log.HardState = cmp.Or(w.HardState, log.HardState)
	if w.Meta != nil {
		log.Meta = w.Meta
	}
	if len(w.Entries) > 0 {
		log.Entries = slices.Concat(log.Entries[:w.Entries[0].GetIndex()-log.BaseIndex-1], w.Entries)
	}
}

func (r *replica) RecordSum(index, sum uint64) {
	if r.logging != nil {
		r.logging.RecordSum(index, sum)
	}
}

func (r *replica) loadStore() *state.State {
	st := state.NewWith(state.ContentsLimits{})
	for _, key := range slices.Sorted(maps.Keys(r.store)) {
		if err := st.Restore([]byte(key), r.store[key]); err != nil {
			r.t.Fatal(err)
		}
	}
	if err := st.Restored(); err != nil {
		r.t.Fatal(err)
	}
	return st
}

// restart starts a new run of a replica from its store, log and witness.
func (r *replica) restart() {
	cfg := node.Config{Consensus: consensus.Config{Name: r.name, Seed: uint64(r.now) + uint64(r.name[0])}, Leases: r.state.Leases()}
	r.state, r.inbox, r.logging = r.loadStore(), nil, consensus.NewWitness(&r.witness)
	disk := r.log
	disk.Position, disk.Witness = r.position, r.logging
	var err error
	if r.node, err = node.New(r.now, cfg, disk, r.state, r); err != nil {
		r.t.Fatal(err)
	}
	r.node.LinkUp(r.now, link)
}

// replaceDisk starts a replica afresh on an empty disk, and runs the cell until it has caught up.
func (r *replica) replaceDisk() {
	r.store, r.position, r.log = map[string][]byte{}, consensus.Position{}, consensus.Disk{}
	r.restart()
	for end := r.now.Add(3 * time.Second); r.node.Status(r.now).State != string(consensus.Follower); r.run(time.Millisecond) {
		if r.now > end {
			r.t.Fatalf("%s has not caught up: %v", r.name, r.node.Status(r.now))
		}
	}
}
