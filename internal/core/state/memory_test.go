package state

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/name"
	"github.com/tallowmere/bastion/internal/pb"
)

// A filler makes one kind of session state, as large as a client can.
type filler struct {
	*randomDriver
	version uint32
	after   func() // if set, it is called after each entry
}

var longestPrincipal = &pb.Principal{Name: strings.Repeat("p", 255), Role: pb.Principal_ADMIN}

func newFiller(version uint32) *filler {
	f := &filler{randomDriver: newRandomDriver(1), version: version}
	f.request, f.meta.revision = math.MaxInt64, 1<<62 // so that numbers take all the room that they can
	f.meta.reseal()
	return f
}

// longestPath returns a different path for each number.
func longestPath(i int) string {
	dir := strings.Repeat("/"+strings.Repeat("d", 255), 3)
	return fmt.Sprintf("%s/%0*d", dir, name.MaxPath-len(dir)-1, i)
}

func shortPath(i int) string { return fmt.Sprint("/", i) }

// apply sends a batch through its encoding, so that the state shares no memory with the test.
func (f *filler) apply(b *pb.Batch) []Outcome {
	if f.version >= StampVersion {
		b.Time = maxStamp
	}
	b.Version, b.Epoch = f.version, f.Epoch(0)
	b, err := DecodeEntry(pb.Encode(b))
	if err != nil {
		panic(err)
	}
	outcomes := f.Apply(0, b)
	if f.after != nil {
		f.after()
	}
	return outcomes
}

func (f *filler) open() uint64 {
	return f.apply(&pb.Batch{Commands: []*pb.Command{{Open: &pb.Open{Principal: longestPrincipal}}}})[0].Opened.Token
}

func (f *filler) do(c *pb.Command) Outcome {
	c.Invalidated = f.Touches(c)
	return f.apply(&pb.Batch{Commands: []*pb.Command{c}})[0]
}

// change returns the number that it gave the change.
func (f *filler) change(token uint64, c *pb.Change) uint64 {
	f.request++
	c.Fingerprint = math.MaxUint64
	f.do(&pb.Command{Session: token, Request: f.request, Change: c})
	return f.request
}

func (f *filler) expire(token uint64) {
	for f.Session(token) != nil {
		f.apply(&pb.Batch{RemovedInterests: f.Interests.NextToRemove(token)})
		f.do(&pb.Command{Session: token, Expire: true})
	}
}

func oneOp(lane int, op *pb.Op) *pb.Change {
	return &pb.Change{Lane: uint32(lane), Txn: &pb.Txn{Ops: []*pb.Op{op}}}
}

func (f *filler) interests(token uint64, n int, nameOf func(int) string) (all []*pb.Interest) {
	f.request++
	for i := range n {
		all = append(all, &pb.Interest{Session: token, Name: nameOf(i), Number: f.request})
	}
	return all
}

func (f *filler) cache(token uint64, n int, nameOf func(int) string) {
	f.apply(&pb.Batch{AddedInterests: f.interests(token, n, nameOf)})
}

func (f *filler) forget(token uint64, n int, nameOf func(int) string) {
	f.apply(&pb.Batch{RemovedInterests: f.interests(token, n, nameOf)})
}

// claimThenDelete leaves a lock that only its claim keeps.
func (f *filler) claimThenDelete(token uint64, i int) {
	f.change(token, &pb.Change{Acquire: &pb.Acquire{Path: longestPath(i), Create: true, LockDelay: int64(time.Minute)}})
	f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_DELETE, Path: longestPath(i)}))
}

// kindsOfSessionState each fill one session. A new kind of state belongs here.
var kindsOfSessionState = map[string]func(f *filler, token uint64, i int){
	"nothing":     func(*filler, uint64, int) {},
	"short names": func(f *filler, token uint64, _ int) { f.cache(token, 1100, shortPath) },
	"long names":  func(f *filler, token uint64, _ int) { f.cache(token, 100, longestPath) },
	"names of its own": func(f *filler, token uint64, i int) {
		f.cache(token, 100, func(j int) string { return shortPath(100*i + j) })
	},
	"forgotten names": func(f *filler, token uint64, i int) {
		f.cache(token, 3000, shortPath)
		f.apply(&pb.Batch{RemovedInterests: f.interests(token, 3000, shortPath)[i%2*300:]})
	},
	"long names that come and go among short ones": func(f *filler, token uint64, _ int) {
		f.cache(token, 500, shortPath)
		for range 4 {
			f.cache(token, 25, longestPath)
			f.forget(token, 25, longestPath)
		}
	},
	"renumbered names": func(f *filler, token uint64, _ int) {
		for range 8 {
			f.cache(token, 25, longestPath)
		}
	},
	"errors": func(f *filler, token uint64, _ int) {
		for lane := range 64 {
			f.change(token, oneOp(lane, &pb.Op{Kind: pb.Op_DELETE, Path: longestPath(0)}))
		}
	},
	"brief errors": func(f *filler, token uint64, _ int) {
		for lane := range uint32(256) {
			f.request++
			refusal := &pb.Error{Code: pb.Code_LIMIT, Message: BriefError}
			f.do(&pb.Command{Session: token, Request: f.request, Change: &pb.Change{Lane: lane, Fingerprint: math.MaxUint64}, Refusal: refusal})
		}
	},
	"errors of request 0": func(f *filler, token uint64, _ int) {
		for lane := range 64 {
			f.do(&pb.Command{Session: token, Change: oneOp(lane, &pb.Op{Kind: pb.Op_DELETE, Path: longestPath(0)})})
		}
	},
	"unused lanes": func(f *filler, token uint64, _ int) {
		for lane := pageLanes - 1; lane < pb.MaxLanes; lane += pageLanes {
			f.change(token, &pb.Change{Lane: uint32(lane), Release: 1})
		}
	},
	"remembered grants": func(f *filler, token uint64, _ int) {
		for lane := range uint32(64) {
			claim := f.change(token, &pb.Change{Lane: lane + 1, Acquire: &pb.Acquire{Path: longestPath(0), Create: true, Shared: true}})
			f.change(token, &pb.Change{Release: claim})
		}
	},
	"cancellations": func(f *filler, token uint64, _ int) {
		for range maxCancellations {
			f.change(token, &pb.Change{Release: f.request + 100, Cancel: true})
		}
	},
	"claims": func(f *filler, token uint64, i int) {
		for j := range 20 {
			f.claimThenDelete(token, 20*i+j)
		}
	},
	"claims in their lock-delay": func(f *filler, token uint64, i int) {
		for j := range 20 {
			f.claimThenDelete(token, 20*i+j)
		}
		f.expire(token)
	},
	"deleted ephemeral files": func(f *filler, token uint64, _ int) {
		for _, kind := range []pb.Op_Kind{pb.Op_WRITE, pb.Op_DELETE} {
			c := &pb.Change{Txn: &pb.Txn{}}
			for j := range pb.MaxOps {
				c.Txn.Ops = append(c.Txn.Ops, &pb.Op{Kind: kind, Path: shortPath(j), Ephemeral: kind == pb.Op_WRITE})
			}
			f.change(token, c)
		}
	},
}

// storedForSessions saves the state, and returns the bytes of all records but those of the cell and its files.
func (f *filler) storedForSessions() (bytes int) {
	f.save()
	for key, value := range f.disk {
		if kind := key[0]; kind != kindCell && kind != kindNode && kind != kindContents {
			bytes += len(key) + len(value)
		}
	}
	return bytes
}

// The weights are all that keeps sessions from filling the disks.
// Saved also empties the records of recent changes, which have bounds of their own and are in no weight or footprint.
func (f *filler) Saved() {
	f.State.Saved()
	f.recent = recentChanges{}
	f.feed = feedRecord{limit: f.feed.limit}
}

func TestWeightsCoverWhatIsStored(t *testing.T) {
	for kind, fill := range kindsOfSessionState {
		for _, version := range []uint32{1, New().VersionToPropose()} {
			t.Run(fmt.Sprint(kind, " at version ", version), func(t *testing.T) {
				f, heaviest := newFiller(version), 0
				f.after = func() { heaviest = max(heaviest, f.Size().SessionDisk) }
				for i := range 20 {
					fill(f, f.open(), i)
					spare := 2 * name.MaxPath // for the lock of a file that remains
					if f.Interests.log.last > 0 {
						spare = 2 * spareLogBytes
					}
					if stored := f.storedForSessions(); stored > heaviest+spare {
						t.Fatalf("%d sessions are stored in %d bytes, and never weighed more than %d", i+1, stored, heaviest)
					}
				}
				if restarted := f.reload(t).Size(); restarted != f.Size() {
					t.Errorf("the state is of size %+v, and after a restart %+v", f.Size(), restarted)
				}
			})
		}
	}
}

// A footprint is fixed by the cell's version. Before version 3 it leaves out the record of a file's lock, which is a third key with the path in it.
func TestFootprintsCoverWhatIsStored(t *testing.T) {
	for version := uint32(2); version <= New().VersionToPropose(); version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { testFootprintsCoverWhatIsStored(t, version) })
	}
}

func testFootprintsCoverWhatIsStored(t *testing.T, version uint32) {
	for _, size := range []int{0, inlineBytes, inlineBytes + 1, 10_000} {
		f := newFiller(version)
		token := f.open()
		f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_SET_ACL, Path: "/", Acl: &pb.ACL{Read: strings.Repeat("r", 255), Write: strings.Repeat("w", 255)}}))
		for i := range 100 {
			f.change(token, oneOp(0, &pb.Op{Kind: pb.Op_WRITE, Path: longestPath(i), Contents: make([]byte, size), Parents: true}))
			f.change(token, &pb.Change{Release: f.change(token, &pb.Change{Acquire: &pb.Acquire{Path: longestPath(i)}})})
		}
		locks, all := f.storedForSessions(), 0
		for key, value := range f.disk {
			all += len(key) + len(value)
		}
		footprint := f.Size().Footprint.Disk
		most := footprint
		if version < lockInNodeVersion {
			most = footprint * 4 / 3
		}
		if all-locks > footprint || locks > footprint/2 || all > most {
			t.Errorf("files of %d bytes are stored in %d and their locks in %d, and their footprint is %d", size, all-locks, locks, footprint)
		}
	}
}

// The worst that a client can do is to end the sessions that a compaction has logged, and to put others in its way.
func TestInterestLogKeepsToItsWeightAndIsTheSameOnEveryReplica(t *testing.T) {
	for _, version := range []uint32{2, CompactVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { testInterestLogWeight(t, version) })
	}
}

func testInterestLogWeight(t *testing.T, version uint32) {
	steady, restarted := newFiller(version), newFiller(version)
	var tokens []uint64
	heaviest := 0
	for round := range 300 {
		for _, f := range []*filler{steady, restarted} {
			token := f.open()
			f.cache(token, 20, func(i int) string { return longestPath(i + i%2*20*round) })
			f.cache(token, 100*(round%2), shortPath)
			if len(tokens) == 60 {
				f.expire(tokens[0])
			}
			if f == restarted {
				tokens = append(tokens[len(tokens)/60:], token)
			}
		}
		heaviest = max(heaviest, steady.Size().SessionDisk)
		if stored := steady.storedForSessions(); stored > heaviest {
			t.Fatalf("round %d: %d bytes are stored, and the sessions never weighed more than %d", round, stored, heaviest)
		}
		if round%25 == 0 {
			restarted.State = restarted.reload(t)
			if !maps.EqualFunc(steady.disk, restarted.disk, bytes.Equal) {
				t.Fatalf("round %d: the stores differ", round)
			}
		}
	}
	for _, token := range tokens {
		steady.expire(token)
	}
	if stored := steady.storedForSessions(); stored > spareLogBytes {
		t.Errorf("with no sessions, %d bytes are still stored", stored)
	}
}

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only empties the pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestWeightsCoverWhatIsHeld(t *testing.T) {
	const sessions, spare = 40, 128 << 10 // for the tables that all sessions share
	for kind, fill := range kindsOfSessionState {
		t.Run(kind, func(t *testing.T) {
			f := newFiller(New().VersionToPropose())
			measure := func(from, to int) (held, weight int) {
				for i := from; i < to; i++ {
					fill(f, f.open(), i)
					f.TakeChanges()
					f.Saved()
				}
				return liveHeap(), f.Size().SessionMemory
			}
			heldBefore, weightBefore := measure(0, 2)
			held, weight := measure(2, 2+sessions)
			if held-heldBefore > (weight-weightBefore)*3/2+spare {
				t.Errorf("%d sessions hold %d bytes, and weigh %d", sessions, held-heldBefore, weight-weightBefore)
			}
			runtime.KeepAlive(f)
		})
	}
}

// One session keeps each name, so that its topic outlives the crowd.
func TestATopicGivesBackTheRoomOfThoseWhoLeft(t *testing.T) {
	f := newFiller(2)
	f.cache(f.open(), 1, shortPath)
	var crowd []uint64
	for range 1000 {
		crowd = append(crowd, f.open())
		f.cache(crowd[len(crowd)-1], 1, shortPath)
	}
	for _, token := range crowd {
		f.expire(token)
	}
	topic, account := f.Interests.topics.bySlot.at(f.Interests.topics.find(shortPath(0))), f.Accounts.byName[longestPrincipal.Name]
	if cap(topic.sessions) > 16 || cap(account.sessions) > 16 {
		t.Errorf("for one session, its topic has room for %d and its account for %d", cap(topic.sessions), cap(account.sessions))
	}
}

func TestAClaimInItsLockDelayIsChargedToItsPrincipal(t *testing.T) {
	f := newFiller(2)
	token := f.open()
	f.claimThenDelete(token, 0)
	f.expire(token)
	if used := f.Memory(longestPrincipal.Name); used.Principal != claimWeight || used.Cell != claimWeight {
		t.Errorf("with one such claim the weights are %+v", used)
	}
	restarted := f.reload(t)
	if auditAll(restarted) != auditAll(f.State) {
		t.Error("a replica that restarts differs from the others")
	}
	for _, s := range []*State{f.State, restarted} {
		for c := range s.Locks.Delayed(0) {
			s.Apply(0, &pb.Batch{Epoch: s.Epoch(0), Commands: []*pb.Command{{EndDelay: c.Sequencer()}}})
			break
		}
		if used := s.Memory(longestPrincipal.Name); used != (Memory{}) {
			t.Errorf("after the lock-delay the weights are %+v", used)
		}
	}
}

// checkPayerAfterARestart begins a lock-delay at the given version, and restarts twice at the newest.
func checkPayerAfterARestart(t *testing.T, version uint32) error {
	f := newFiller(version)
	token := f.open()
	f.claimThenDelete(token, 0)
	f.expire(token)
	f.version = New().VersionToPropose()
	f.apply(&pb.Batch{})
	for range 2 {
		restarted := f.reload(t)
		if auditAll(restarted) != auditAll(f.State) {
			t.Fatal("a replica that restarts differs from the others")
		}
		// No audit reaches this lock, since its file has been deleted. Those that do reach one hash its claims' records.
		before, after := slices.Collect(f.Locks.Delayed(0))[0].record(), slices.Collect(restarted.Locks.Delayed(0))[0].record()
		if !proto.Equal(before, after) {
			t.Fatalf("the claim's record was %v, and after a restart is %v", before, after)
		}
		f.State = restarted
	}
	if own, other := f.Memory(longestPrincipal.Name), f.Memory("other"); own.Principal != claimWeight || other.Principal != (Weight{}) {
		return fmt.Errorf("with one such claim the weights are %+v, and another principal's %+v", own, other)
	}
	for c := range f.Locks.Delayed(0) {
		f.apply(&pb.Batch{Commands: []*pb.Command{{EndDelay: c.Sequencer()}}})
		break
	}
	if used := f.Memory(longestPrincipal.Name); used != (Memory{}) {
		t.Errorf("after the lock-delay the weights are %+v", used)
	}
	return nil
}

func TestAClaimInItsLockDelayIsChargedToItsPrincipalAfterARestart(t *testing.T) {
	if err := checkPayerAfterARestart(t, 3); err != nil {
		t.Error(err)
	}
}
