package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxAudits is how many audits a replica remembers the digests of.
const maxAudits = 64

// An auditor holds the digests of the newest audits, and concludes from them whether this
// replica may go on. audit.go has its rules.
type auditor struct {
	name        string        // this replica's
	program     *pb.Program   // that it runs
	resignAfter time.Duration // for how long a master may be in doubt

	records  map[uint64]*auditRecord // by log index
	doubts   map[uint64]*auditRecord // the records that keep this replica from serving; they outlast the others
	resignAt clock.Instant           // when a master that is in doubt hands over

	progress    progress
	lastSession uint64 // the ID of the last session that was audited

	noMajority *pb.PeerDigest // that no majority can agree, once that is known
	repeatAt   clock.Instant  // when that, or the digest of an audit that differed, is next sent again
	repeated   uint64         // the index of the last such audit

	disagreements uint64 // audits in which some hash was not ours
}

// progress counts the sessions in the audits that this replica has applied, and their complete passes over the tree.
type progress struct{ sessions, passes int }

// An auditRecord holds the digests of one audit. Others' may come before we have applied it.
type auditRecord struct {
	digests  map[string]*pb.PeerDigest // by replica, ours included
	own      *pb.PeerDigest            // nil until we have applied it
	voters   []string                  // as they were then
	progress progress                  // before it
	counted  bool                      // in disagreements
}

func newAuditor(name string, program *pb.Program, resignAfter time.Duration) auditor {
	return auditor{
		name: name, program: program, resignAfter: resignAfter,
		records: map[uint64]*auditRecord{}, doubts: map[uint64]*auditRecord{},
	}
}

// at returns the record of the audit at an index. To make room it forgets the oldest other one.
func (as *auditor) at(index uint64) *auditRecord {
	if known := cmp.Or(as.records[index], as.doubts[index]); known != nil {
		return known
	}
	if len(as.records) == maxAudits {
		delete(as.records, slices.Min(slices.Collect(maps.Keys(as.records))))
	}
	as.records[index] = &auditRecord{digests: map[string]*pb.PeerDigest{}}
	return as.records[index]
}

func (as *auditor) inDoubt() bool { return len(as.doubts) > 0 }

// raiseDoubt makes room, if need be, by dropping the oldest doubt: the newer ones last longer.
func (as *auditor) raiseDoubt(a *auditRecord) {
	as.doubts[a.own.Index] = a
	if len(as.doubts) > maxAudits {
		delete(as.doubts, as.oldestDoubt().own.Index)
	}
}

func (as *auditor) oldestDoubt() *auditRecord {
	return as.doubts[slices.Min(slices.Collect(maps.Keys(as.doubts)))]
}

func (as *auditor) describeDoubt() string {
	a := as.oldestDoubt()
	return fmt.Sprintf("this replica's state is in doubt: at log entry %d the hashes are %v; "+
		`start the missing replicas, or see "A replica has halted" in docs/runbook.md`, a.own.Index, a)
}

// nextToRepeat returns each of the audits that differed in turn, or nil if there is none.
// Even if we have no doubt about one, another replica may be in doubt for want of our digest.
func (as *auditor) nextToRepeat() *auditRecord {
	differed := slices.Collect(maps.Keys(as.doubts))
	for index, a := range as.records {
		if a.counted {
			differed = append(differed, index)
		}
	}
	if len(differed) == 0 {
		return nil
	}
	slices.Sort(differed)
	next, _ := slices.BinarySearch(differed, as.repeated+1)
	as.repeated = differed[next%len(differed)]
	return as.at(as.repeated)
}

// forget is for when a snapshot has replaced the state that was audited.
func (as *auditor) forget() {
	clear(as.records)
	clear(as.doubts)
}

// programAfter returns what a replica ran at its newest audit after an index. It
// returns nil if there is none, or if that replica's hash was not ours.
func (as *auditor) programAfter(index uint64, replica string) *pb.Program {
	for _, i := range slices.Backward(slices.Sorted(maps.Keys(as.records))) {
		a := as.records[i]
		if d := a.digests[replica]; i > index && d != nil && a.own != nil {
			if d.Hash != a.own.Hash {
				return nil
			}
			return d.Program
		}
	}
	return nil
}

// differs reports whether any hash is not ours.
func (a *auditRecord) differs() bool {
	for _, d := range a.digests {
		if d.Hash != a.own.Hash {
			return true
		}
	}
	return false
}

// sides returns the digests of the voters that share our hash, those of the
// largest group of voters that share another, and how many voters have sent none.
func (a *auditRecord) sides() (agreeing, differing []*pb.PeerDigest, unheard int) {
	byHash := map[uint64][]*pb.PeerDigest{}
	for _, voter := range a.voters {
		d := a.digests[voter]
		if d == nil {
			unheard++
			continue
		}
		byHash[d.Hash] = append(byHash[d.Hash], d)
		if d.Hash != a.own.Hash && len(byHash[d.Hash]) > len(differing) {
			differing = byHash[d.Hash]
		}
	}
	return byHash[a.own.Hash], differing, unheard
}

// String lists each replica's hash, so that an operator can see who agrees with whom.
func (a *auditRecord) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(a.digests)) {
		parts = append(parts, fmt.Sprintf("%s=%016x", name, a.digests[name].Hash))
	}
	return strings.Join(parts, " ")
}
