package admin

// A restore by b30bd03c recorded no ancestors, so its cell looks like a rehearsal's or a stranger's, which must never be halted.
// But a cell keeps a hash of its first state. If that is what b30bd03c makes of this very backup, it is an earlier
// restoration, and the new cell counts it among its ancestors (P13). A copy has another hash, since it begins at a later version.

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

// lastUnrecordedVersion is the newest cell version of b30bd03c, which had no --as-copy.
const lastUnrecordedVersion = 3

// withoutAncestors returns those neighbours that were restored after the backup was taken, and do not say from what.
// It returns none if b30bd03c could not have restored a backup of that version.
func withoutAncestors(neighbours []storedCell, backup Summary, cellVersion uint32) (found []storedCell) {
	if cellVersion > lastUnrecordedVersion || len(backup.Lineage()) == 0 {
		return nil
	}
	for _, cell := range neighbours {
		isKnown := slices.ContainsFunc(found, func(other storedCell) bool { return other.id == cell.id })
		if cell.id == 0 || isKnown {
			continue
		}
		if cell.incarnation > backup.Incarnation && len(cell.position.Ancestors) == 0 {
			found = append(found, cell)
		}
	}
	return found
}

// restoredFrom returns the ids of those cells that b30bd03c restored from a backup.
func restoredFrom(backup *io.SectionReader, cells []storedCell) (ids []uint64, err error) {
	for _, cell := range cells {
		summary, firstState, err := hashAsRestored(backup, cell)
		if err != nil {
			return nil, err
		}
		// The founders' names are not kept, but are usually one of these.
		if cell.wasFounded(firstState, cell.position.Membership.GetMembers()) || cell.wasFounded(firstState, summary.members()) {
			ids = append(ids, cell.id)
		}
	}
	return ids, nil
}

// hashAsRestored returns the hash of the first state that b30bd03c would have given a cell, from a backup.
func hashAsRestored(backup *io.SectionReader, cell storedCell) (_ Summary, hash uint64, _ error) {
	summary, st, err := loadAs(io.NewSectionReader(backup, 0, backup.Size()), cell.incarnation)
	if err != nil {
		return summary, 0, err
	}
	if cell.position.Founding.GetLimit() != 0 {
		st.BeginAtLeastAt(lastUnrecordedVersion)
	}
	add := func(key, value []byte) { hash += xxhash.Sum64(key) * (xxhash.Sum64(value) | 1) }
	for r := range st.TakeChanges().Records() {
		add(r.Key, r.Value)
	}
	_, err = read(io.NewSectionReader(backup, 0, backup.Size()), func(key, value []byte) error {
		if st.Contents.HasRecord(key) {
			add(key, value)
		}
		return nil
	})
	return summary, hash, errors.Join(err, st.Damage())
}

func loadAs(backup io.Reader, incarnation uint64) (Summary, *state.State, error) {
	summary, st, err := load(backup)
	if err != nil {
		return summary, nil, err
	}
	return summary, st, st.Reincarnate(incarnation)
}

// wasFounded reports whether the cell began with a state of that hash, and founders of those names.
func (c storedCell) wasFounded(firstState uint64, founders []*pb.PeerMember) bool {
	var named []consensus.Member
	for _, m := range founders {
		named = append(named, consensus.Member{Name: m.Name, Addr: m.Addr})
	}
	if len(named) == 0 {
		return false
	}
	first, err := consensus.Found(named, named[0].Name, 0, 0) // for their ids, in order
	if err != nil {
		return false
	}
	config := binary.BigEndian.AppendUint64(nil, firstState)
	for _, m := range first.Members() {
		config = binary.BigEndian.AppendUint64(config, m.ID)
	}
	if limit := c.position.Founding.GetLimit(); limit != 0 {
		config = append(config, byte(limit))
	}
	return xxhash.Sum64(config) == c.position.Founding.GetConfigHash()
}
