package node

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/pb"
)

// maxAudits is how many audits a replica remembers the digests of.
const maxAudits = 64

// noSession is above every session's ID, so that a master that goes on from it begins with the newest.
const noSession = math.MaxUint64

// An auditor holds the digests of the newest audits, and concludes from them whether this
// replica may go on. audit.go has its rules.
type auditor struct {
	name        string        // this replica's
	program     *pb.Program   // that it runs
	resignAfter time.Duration // for how long a master may be in doubt

	records  map[uint64]*auditRecord // by log index
	doubts   map[uint64]*auditRecord // the records that keep this replica from serving; they outlast the others
	resignAt clock.Instant           // when a master that is in doubt hands over

	oldDoubt  Doubt // the newest whose digests are gone, so that only later audits can end it
	copied    bool  // see Marks
	confirmed confirmedRun

	progress    progress
	lastSession uint64 // the ID of the last session that was audited, or noSession

	noMajority *pb.PeerDigest // that no majority can agree, once that is known
	repeatAt   clock.Instant  // when that, or the digest of an audit that differed, is next sent again
	repeated   uint64         // the index of the last such audit

	disagreements uint64 // audits in which some hash was not ours
}

// progress counts the audits that this replica has applied, and how often they have come to the end of the tree and of the sessions.
type progress struct{ audits, passes, sessionPasses int }

// A memberKey tells a member from any other that has had its name (P13).
type memberKey struct {
	name string
	id   uint64
}

func keyOf(m consensus.Member) memberKey { return memberKey{m.Name, m.ID} }

// An auditRecord holds the digests of one audit. Others' may come before we have applied it.
type auditRecord struct {
	digests  map[memberKey]*pb.PeerDigest // ours included
	own      *pb.PeerDigest               // nil until we have applied it
	voters   []consensus.Member           // as they were then
	progress progress                     // before it
	counted  bool                         // in disagreements
}

func newAuditor(name string, program *pb.Program, resignAfter time.Duration, marks Marks) auditor {
	return auditor{
		name: name, program: program, resignAfter: resignAfter, copied: marks.Copied, oldDoubt: marks.Doubt, // mutant:V4-newAuditor
		records: map[uint64]*auditRecord{}, doubts: map[uint64]*auditRecord{}, lastSession: noSession,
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
	as.records[index] = &auditRecord{digests: map[memberKey]*pb.PeerDigest{}}
	return as.records[index]
}

func (as *auditor) inDoubt() bool { return len(as.doubts) > 0 || as.oldDoubt.Index != 0 }

// raiseDoubt makes room, if need be, by dropping the digests of the oldest doubt.
func (as *auditor) raiseDoubt(a *auditRecord) {
	as.doubts[a.own.Index] = a
	if len(as.doubts) <= maxAudits {
		return
	}
	oldest := slices.Min(slices.Collect(maps.Keys(as.doubts)))
	if oldest > as.oldDoubt.Index {
		as.oldDoubt = as.doubts[oldest].doubt()
	}
	delete(as.doubts, oldest)
}

func (as *auditor) doubtError() error {
	return fmt.Errorf(`this replica's state is in doubt: %v; start any missing replicas, or see "A replica has halted" in docs/runbook.md`, as.marks().Doubt)
}

// nextToRepeat returns each of the audits that differed in turn, or nil if there is none.
// Even if we have no doubt about one, another replica may be in doubt for want of our digest.
func (as *auditor) nextToRepeat() *auditRecord {
	differed := slices.Collect(maps.Keys(as.doubts))
	for index, a := range as.records {
		if a.counted { // mutant:V4-nextToRepeat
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
	as.copied, as.oldDoubt, as.confirmed = true, Doubt{}, confirmedRun{}
	as.lastSession = noSession // as master it would otherwise skip those between the cell's place and its old one
}

// digestAfter returns a replica's digest of its newest audit after an index. It
// returns nil if there is none, or if that replica's hash was not ours.
func (as *auditor) digestAfter(index uint64, replica consensus.Member) *pb.PeerDigest {
	for _, i := range slices.Backward(slices.Sorted(maps.Keys(as.records))) {
		a := as.records[i]
		if d := a.digests[keyOf(replica)]; i > index && d != nil && a.own != nil { // mutant:V1-programAfter
			if d.Hash != a.own.Hash {
				return nil
			}
			return d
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

// A side is the voters that share a hash in one audit.
type side struct {
	holders        int
	originals      int  // the holders that are not copies
	runsOurProgram bool // one of those does
}

// weight counts all the copies of a state as one opinion at most, since they may have had one source.
func (s side) weight() int { return max(s.originals, min(s.holders, 1)) }

// sides returns the side that shares our hash, the other side with the most originals, the
// number of holders on the largest side, and how many voters have sent no digest.
func (a *auditRecord) sides(ourProgram *pb.Program) (ours, rival side, largest, unheard int) {
	byHash := map[uint64]side{}
	for _, voter := range a.voters {
		d := a.digests[keyOf(voter)]
		if d == nil {
			unheard++
			continue
		}
		s := byHash[d.Hash]
		s.holders++
		if !d.Copied {
			s.originals++
			s.runsOurProgram = s.runsOurProgram || proto.Equal(d.Program, ourProgram) // mutant:V4-sides
		}
		byHash[d.Hash], largest = s, max(largest, s.holders)
		if d.Hash != a.own.Hash && s.originals >= rival.originals {
			rival = s
		}
	}
	return byHash[a.own.Hash], rival, largest, unheard
}

func (a *auditRecord) doubt() Doubt { return Doubt{Index: a.own.Index, Hashes: a.String()} }

// String lists each replica's hash, so that an operator can see who agrees with whom.
func (a *auditRecord) String() string {
	var parts []string
	for member, d := range a.digests {
		part := fmt.Sprintf("%s=%016x", member.name, d.Hash)
		if d.Copied {
			part += "(copy)"
		}
		parts = append(parts, part)
	}
	slices.Sort(parts)
	return strings.Join(parts, " ")
}
