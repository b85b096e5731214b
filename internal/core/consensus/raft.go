package consensus

import (
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/bastion/internal/clock"
)

// A raftNode is the library's state machine, with the configuration that we give it.
type raftNode struct {
	*raft.RawNode
	self *localReplica
	log  *raftLog

	asker   peer // who sent the request that raft is answering; it need not be a member we know
	scratch []byte
}

// startRaft starts the library on a log that has been recovered.
func startRaft(self *localReplica, l *raftLog) *raftNode {
	r := &raftNode{self: self, log: l}
	hard := l.saved.hardState()
	hard.Commit = new(max(l.commit, l.knownCommit(), l.committedBeforeSuspension()))
	var err error
	r.RawNode, err = raft.NewRawNode(&raft.Config{
		ID:      self.raftID,
		Storage: raftStorage{&l.tail, hard, r.confState(l.position.members)},
		Applied: l.position.Index,
		// Only a master is ever ticked, to send a heartbeat, so the library's
		// timers and its unseeded randomness play no part.
		HeartbeatTick:             1,
		ElectionTick:              2,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	must(err)
	return r
}

// restartRaft is for a follower whose position has moved by neither an entry nor raft's own kind of snapshot. Raft must have been drained.
func (n *Node) restartRaft(now clock.Instant) {
	n.log.unapplied = nil
	n.raft = startRaft(n.self, n.log)
	n.observe(now)
}

// raftStorage adds to the tail what raft reads only once.
type raftStorage struct {
	*tail
	hard *raftpb.HardState
	conf *raftpb.ConfState
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, s.conf, nil
}

// propose reports whether raft has appended an entry of data, behind its tag.
func (r *raftNode) propose(tag byte, data []byte) bool {
	if tag != tagChecksummed {
		data = withChecksumField(r.self.term, data)
	}
	r.scratch = append(append(r.scratch[:0], tag), data...) // raft copies it
	if tag == tagChecksummed {
		r.scratch = appendChecksum(r.scratch, r.self.term)
	}
	return r.Propose(r.scratch) == nil
}

// addressee returns whom a message of raft's is for, or the zero peer.
func (r *raftNode) addressee(m *raftpb.Message) peer {
	switch {
	case m.GetTo() == r.self.raftID:
		return peer{r.self.name, r.self.identity.member, r.self.run}
	case raft.IsResponseMsg(m.GetType()) && m.GetTo() == idOf(r.asker.name):
		return r.asker
	}
	return r.log.peers().withRaftID(m.GetTo()).peer()
}

// confState returns the configuration that our raft should have. We count votes
// and copies ourselves (quorum.go), so it is told that we are the only voter,
// and that the other members are learners, to whom a leader sends the log.
func (r *raftNode) confState(members membership) *raftpb.ConfState {
	conf := &raftpb.ConfState{Voters: []uint64{r.self.raftID}, AutoLeave: new(false)}
	for _, m := range members {
		if m.Name != r.self.name {
			conf.Learners = append(conf.Learners, idOf(m.Name))
		}
	}
	return conf
}

// configure brings raft to the configuration for the log's peers.
func (r *raftNode) configure() {
	missing := r.confState(r.log.peers()).Learners
	var gone []uint64
	r.WithProgress(func(id uint64, _ raft.ProgressType, _ tracker.Progress) {
		if i := slices.Index(missing, id); i >= 0 {
			missing = slices.Delete(missing, i, i+1)
		} else if id != r.self.raftID {
			gone = append(gone, id)
		}
	})
	for _, id := range gone {
		r.changeConf(raftpb.ConfChangeRemoveNode, id)
	}
	for _, id := range missing {
		r.changeConf(raftpb.ConfChangeAddLearnerNode, id)
	}
}

func (r *raftNode) changeConf(how raftpb.ConfChangeType, id uint64) {
	r.ApplyConfChange(&raftpb.ConfChange{Type: &how, NodeId: &id})
}

func must(err error) {
	if err != nil {
		panic("consensus: " + err.Error())
	}
}
