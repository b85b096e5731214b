package sim

// A real replica's consensus stage and its planner run beside the coordinator. In half of the runs here, the stage's
// inputs wait for a moment at which the coordinator has given up the lock, and entries are planned at any time.

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/pb"
)

// stages is one run's node.Lock and node.Planner.
type stages struct {
	replica *replica
	dice    *rand.Rand // nil if the stages take turns

	waiting []input // for the consensus stage
	now     clock.Instant
	job     func() // nil once it is done

	isNotified bool // by a shard, since the last Process began
}

func (r *replica) newStages() *stages {
	s := &stages{replica: r}
	if dice := rand.New(rand.NewPCG(uint64(r.origin), uint64(r.boot))); dice.IntN(2) == 0 {
		s.dice = dice
	}
	return s
}

// postToConsensus gives the consensus stage an input, at the latest by the end of the next Process.
func (r *replica) postToConsensus(in input) {
	r.post(func(now clock.Instant) {
		if s := r.stages; s.dice != nil && (len(s.waiting) > 0 || s.dice.IntN(2) == 0) {
			s.waiting = append(s.waiting, in)
		} else {
			in(now)
		}
	})
}

// fromProxy has a batch wait for the next Process, as a real one does, in the runs whose stages do not take turns.
func (s *stages) fromProxy(now clock.Instant, link master.LinkID, up *pb.ReceivedUplink) {
	if s.dice == nil || up.IsAboutLink() || !s.replica.node.Door().Deliver(now, link, master.ScreenReceived(up)) {
		s.replica.node.FromProxy(now, link, &up.Uplink)
	}
}

// process is the node's Process.
func (s *stages) process(now clock.Instant) (more bool) {
	s.now, s.isNotified = now, false
	more = s.replica.node.Process(now)
	if s.dice == nil || s.dice.IntN(2) == 0 {
		s.replica.node.WorkAhead()
	}
	if threads, ok := s.replica.sharded.Runner.(interface{ Wait() (notified bool) }); ok {
		more = threads.Wait() || more // or time would pass without them
	}
	return s.stepConsensus(len(s.waiting)) || more || s.isNotified
}

// stepConsensus gives the stage so many of its inputs.
func (s *stages) stepConsensus(n int) (needsProcess bool) {
	if n == 0 {
		return false
	}
	inputs := s.waiting[:n]
	s.waiting = s.waiting[n:]
	for _, in := range inputs {
		in(s.now)
	}
	return s.replica.stage.Step(s.now)
}

func (s *stages) Lock() {}

func (s *stages) Unlock() {
	if shards, ok := s.replica.sharded.Runner.(*shardRunner); ok {
		shards.stepSome(2)
	}
	if len(s.waiting) > 0 && s.dice.IntN(3) == 0 {
		s.replica.reach(ConsensusOvertook)
		s.stepConsensus(1 + s.dice.IntN(len(s.waiting)))
	}
}

func (s *stages) LeastBytes() int {
	if s.dice == nil || s.dice.IntN(4) == 0 {
		return math.MaxInt
	}
	return 0
}

func (s *stages) Start(parts ...func()) {
	s.dice.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	s.job = func() {
		for _, part := range parts {
			part()
		}
	}
	s.replica.reach(PlannedAhead)
	if s.dice.IntN(2) == 0 {
		s.Wait()
		return
	}
	r := s.replica
	r.later(time.Duration(s.dice.Int64N(int64(r.settings.turn)+1)), func() { r.post(func(clock.Instant) { s.Wait() }) })
}

func (s *stages) IsDone() bool { return s.job == nil }

func (s *stages) Wait() {
	if job := s.job; job != nil {
		s.job = nil
		job()
	}
}
