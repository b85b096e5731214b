package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/pb"
)

// restartProcess kills each replica's process and starts it again, on the same machine and disk.
func (c *cell) restartProcess(rs ...*replica) {
	for _, r := range rs {
		r.kill()
		r.start()
	}
}

// A minority is gone for good, and the others' processes are killed at any moment, in any order.
func TestRestartedProcessesServeWithABareMajority(t *testing.T) {
	for seed := range uint64(40) {
		s := &storm{cell: newCell(t, seed, []int{5, 3}[seed%2])}
		s.start(s.replicas...)
		s.settle()
		s.rand.Shuffle(len(s.replicas), func(i, j int) { s.replicas[i], s.replicas[j] = s.replicas[j], s.replicas[i] })
		s.machines = slices.Clone(s.replicas[len(s.replicas)/2:])
		s.crash(s.except(s.machines...)...)
		slices.SortFunc(s.replicas, func(a, b *replica) int { return int(a.name[0]) - int(b.name[0]) })
		for range 30 {
			r := s.victim()
			pick(s, r.kill, r.start, r.start)()
			s.within(s.upTo(pick(s, 5*time.Millisecond, 2*timeout)), s.load)
		}
		s.restartProcess(s.machines...)
		if !s.within(time.Second, s.hasMaster) {
			s.fail("seed %d: nobody serves a second after the last start", seed)
		}
		s.settle()
	}
}

func TestRestartedProcessNeedsNoAdmission(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.crash(rest[0])
	before := master.node.log.electorate.admissions[rest[1].node.self.identity.member]
	term := master.node.self.term
	c.restartProcess(rest[1])
	c.write(master, 3)
	if now := master.node.log.electorate.admissions[rest[1].node.self.identity.member]; now != before || master.node.self.term != term {
		c.fail("the restart cost an admission or an election")
	}
}

func TestRestartedProcessIsBehindUntilItHasCaughtUp(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	r := rest[0]
	r.kill()
	c.write(master, 5)
	c.hold(func(m *pb.PeerMessage) bool { return m.To == r.name && len(m.Entries) > 0 })
	r.start()
	c.never("it was ready", func() bool { return r.status().Role != Behind })
	c.intercept = nil
	c.await("it is a follower", func() bool { return r.status().Role == Follower })
	c.check(master.node.HandOver(master.clock(), r.name, nil))
}

func TestWitnessTrustsNoOtherDisk(t *testing.T) {
	for name, spoil := range map[string]func(now, old image) image{
		"rolled back": func(_, old image) image { return old },
		"an old log":  func(now, old image) image { now.log = old.log; return now },
		"empty":       func(_, _ image) image { return image{} },
		"no store":    func(now, _ image) image { return image{log: now.log} },
		"damaged":     func(now, _ image) image { now.log.Damaged = true; return now },
		"an old vote": func(now, old image) image { now.log.HardState = old.log.HardState; return now },
		"another's meta": func(now, _ image) image {
			now.log.Meta = pb.Encode(&pb.PeerIdentity{Cell: now.store.at.Cell(), Member: 7})
			return now
		},
		"one entry short": func(now, _ image) image {
			now.log.Entries = now.log.Entries[:len(now.log.Entries)-1]
			return now
		},
		"another branch": func(now, _ image) image {
			last := len(now.log.Entries) - 1
			other := &raftpb.Entry{Index: now.log.Entries[last].Index, Term: new(now.log.Entries[last].GetTerm() + 1)}
			now.log.Entries = append(slices.Clone(now.log.Entries[:last]), other)
			return now
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, rest := servingCell(t, 3)
			r, old := rest[0], rest[0].disk
			rest[1].forceElection()
			c.write(c.settle(), 3)
			c.split(r)
			c.run(20 * time.Millisecond) // so that nothing is being written
			r.kill()
			r.restartProcessWith(spoil(r.disk, old))
			// The second start finds the log as the first left it, and must not inherit from the run before that.
			for range 2 {
				if r.node.self.state == proven {
					c.fail("it inherited a proof")
				}
				c.run(20 * time.Millisecond)
				c.restartProcess(r)
			}
		})
	}
}

// The master and one follower commit. The follower's disk then forgets just that
// write, and it meets the replica that never had it.
func TestAcknowledgedWriteIsWitnessed(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	forgetful := rest[0]
	c.split(rest[1])
	c.run(20 * time.Millisecond)
	master.propose()
	var old image
	for entry := master.node.leader.last; !forgetful.hasSynced(entry, master.node.self.term); c.run(time.Millisecond) {
		old = forgetful.disk
	}
	c.split(master)
	forgetful.restartProcessWith(old)
	c.never("a disk that forgot helped to elect", func() bool { return slices.Contains(rest, c.master()) })
}

func TestUnprovenRunLeavesNoProof(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	r := rest[0]
	r.crash()
	r.start()
	c.await("it holds its admission", func() bool {
		return r.node.log.electorate.admissions[r.node.self.identity.member].run == r.node.self.run
	})
	c.split(master)
	c.run(20 * time.Millisecond)
	c.restartProcess(r)
	c.never("it was proven by a restart", r.proven)
}

func TestOperatorsWordOutlivesTheProcess(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.crash(c.replicas...)
	c.start(rest...)
	for _, r := range rest {
		r.awaitDetail(fmt.Sprintf("run 'bastion vouch %s %s'", rest[0].name, rest[1].name))
		if !r.status().AwaitsVouch {
			c.fail("%s raises no alert", r.name)
		}
	}
	c.split(rest[0], master)
	for _, r := range rest {
		c.check(r.node.Vouch(r.clock()))
	}
	c.run(20 * time.Millisecond)
	c.restartProcess(rest...)
	c.heal()
	if c.settle(); rest[0].status().AwaitsVouch {
		c.fail("the alert outlasts the wait")
	}
}

func TestStatusNamesOnlyUnprovenReplicasToVouchFor(t *testing.T) {
	c, master, rest := servingCell(t, 5)
	c.split(master)
	c.run(20 * time.Millisecond) // so that the others' logs are alike
	c.crash(master, rest[0], rest[1])
	rest[1].start()
	rest[2].awaitDetail(fmt.Sprintf("run 'bastion vouch %s'", rest[1].name))
	c.check(rest[1].node.Vouch(rest[1].clock()))
	c.settle()
}

func TestRefusalByAProvenReplicaAsksForNoVouch(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	c.split(rest[0])
	c.write(master, 1)
	c.crash(master)
	c.heal()
	rest[1].tickAt += time.Hour // the one that could win does not campaign
	c.restartProcess(rest[0])
	rest[0].awaitDetail("a longer log")
}

// A directory is moved to another machine and admitted there. Later the original is started beside its old witness.
func TestWitnessLeftBehindIsSuperseded(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	original := rest[0]
	original.kill()
	moved := c.addNamesake(original, original.disk)
	moved.start()
	c.settle()
	c.split(master, moved)
	c.write(master, 3)
	c.crash(master, moved)
	if original.start(); !original.witness.HasProof() {
		c.fail("no run has inherited a proof")
	}
	c.never("the original helped to elect", c.hasMaster)
}

// The sole voter's directory was moved, and the cell has grown since.
func TestWitnessOfASmallerCellProvesNothing(t *testing.T) {
	c, r, _ := servingCell(t, 1, atVersionThree)
	r.cfg.Listed = []string{"a", "b", "c"}
	c.restartProcess(r)
	c.never("it served", c.hasMaster)
}

// A release without witnesses takes a proof only from the run that it names, and so admits the restarted run anew.
func TestMasterThatKnowsNoWitnessAdmitsARestartedRun(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	restarted := rest[0]
	c.restartProcess(restarted)
	inherited := restarted.node.self.proof
	c.intercept = func(m *pb.PeerMessage) bool {
		if m.FromRun == restarted.node.self.run && m.ProofIndex == inherited.index {
			m.ProofIndex, m.ProofTerm = 0, 0
		}
		return false
	}
	c.await("it is proven by an admission of its own", func() bool { return restarted.node.self.proof.index > inherited.index })
	c.crash(rest[1])
	c.restartProcess(restarted)
	c.write(master, 1)
}

// A killableMemory ignores every Store after the first few, as if its process had been killed then.
type killableMemory struct {
	PrivateMemory
	storesLeft int
}

func (m *killableMemory) Store(word int, value uint64) {
	if m.storesLeft--; m.storesLeft >= 0 {
		m.PrivateMemory.Store(word, value)
	}
}

// The process is killed at each Store in turn, with the log in each state that it could then be in.
func TestWitnessSurvivesAKillAtAnyStore(t *testing.T) {
	first, second := runInfo{state: proven, proof: admission{index: 2, term: 2}}, runInfo{state: vouched, proof: admission{index: 9, term: 3}}
	vote, entries := termAndVote{3, 1}.hardState(), []*raftpb.Entry{{Index: new(uint64(10)), Term: new(uint64(3))}}
	group := []Write{
		{Reset: &Position{Index: 9, Term: 3}, HardState: vote, Sync: true},
		{Entries: entries, Meta: []byte("meta"), Sync: true, proof: &second},
	}
	logs := []Disk{
		{},
		{BaseIndex: 9, BaseTerm: 3},
		{BaseIndex: 9, BaseTerm: 3, HardState: vote},
		{BaseIndex: 9, BaseTerm: 3, HardState: vote, Entries: entries, Meta: []byte("meta")},
	}
	for stores, finished := 0, false; !finished; stores++ {
		memory := &killableMemory{storesLeft: WitnessWords}
		w := NewWitness(memory)
		w.start(logs[0])
		w.Begin(Write{Sync: true, proof: &first})
		w.Synced()

		memory.storesLeft = stores
		possible := logs[:1]
		w.Begin(group[0])
		w.Begin(group[1])
		if memory.storesLeft > 0 {
			possible = logs[3:] // it has gone on to Synced
		} else if memory.storesLeft == 0 {
			possible = logs
		}
		w.Synced()
		finished = memory.storesLeft >= 0
		for i, log := range logs {
			left := memory.PrivateMemory
			got, ok := NewWitness(&left).start(log)
			switch isPossible := slices.ContainsFunc(possible, func(d Disk) bool { return logStateOf(d) == logStateOf(log) }); {
			case isPossible && !ok, finished && !isPossible && ok:
				t.Errorf("after %d stores, log %d inherits: %v", stores, i, ok)
			case ok && !(got.equal(first) && !finished || got.equal(second) && i == 3):
				t.Errorf("after %d stores, log %d inherits %+v", stores, i, got)
			}
		}
	}
}

func TestVoidedWitnessProvesNothing(t *testing.T) {
	c, _, rest := servingCell(t, 3)
	rest[0].kill()
	rest[0].witness.Void()
	if rest[0].start(); rest[0].proven() {
		c.fail("it inherited a proof after a failed write")
	}
}

// It campaigns if the master's messages are slow to reach it, and that must not pass for having caught up.
func TestRestartedProcessThatCampaignsIsStillBehind(t *testing.T) {
	c, master, rest := servingCell(t, 3)
	r := rest[0]
	r.kill()
	c.write(master, 5)
	c.split(r)
	r.start()
	c.never("it was ready", func() bool { return r.status().Role.IsReady() })
}
