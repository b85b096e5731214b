package sim

import (
	"time"

	"github.com/tallowmere/bastion/internal/core/consensus"
	"github.com/tallowmere/bastion/internal/core/master"
	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/pb"
)

const (
	ms = time.Millisecond
	µs = time.Microsecond
)

// In every so many seeds, every invalidation is wide, and proxies share the reads of any two clients.
const wideEvery = 4

// settings are what one seed keeps from start to end. Leases are far shorter
// than a real cell's, so that many run out in a few seconds.
type settings struct {
	replicas, proxies, clients int
	founders                   int // if fewer than replicas, the cell grows in the storm

	timing     timing
	bounds     master.LeaseBounds
	varyTiming bool // each start of a replica draws a timing of its own

	latency, sync time.Duration // of a healthy network and disk
	turn          time.Duration // the longest that inputs gather while a process is busy
	tick          time.Duration

	contentLimits state.ContentsLimits // so little that most reads of contents must fetch

	alwaysWideFrom int              // see wideEvery
	fanoutRate     int              // unless zero, so low that a few clients take fan-outs over their budget
	stepped        bool             // see steps.go
	steps          state.StepLimits // if it is stepped
	lowSpace       bool             // see space.go
	sessionMemory  int              // unless zero, see pool.go

	paths     int           // how many of allPaths are used
	thinkTime time.Duration // between a client's operations
	idle      float64       // the chance that it skips one, until the calm

	storm, gap, outage  time.Duration // how long faults go on, lie apart, and last at most
	targetedFaultChance float64       // the chance that a replica is struck at a delicate moment
	// replicaFaultsOnly says that faults strike only replicas and the ways to them, and
	// the grace period is long enough to outlast one. Then no session may be lost.
	replicaFaultsOnly bool
	withACLs          bool // see access.go
	withFeeds         bool // see feed.go
	zkClients         int  // see zookeeper.go
	withResults       bool // see results.go
	withGroup         bool // see group.go
	liveness          bool // see liveness.go
	repeatHeartbeats  bool // masters repeat their heartbeats, as real ones do; it is slow to simulate

	operatorMistakes bool // the operator makes mistakes
	neighbour        neighbourKind

	requireProof, strands bool          // see vouching.go
	history               bool          // see history.go
	suspendAfter          time.Duration // likewise
	calendarSpeed         int64         // likewise

	badDisks         *int   // unless nil, see declared.go
	leavesEmptyDisks bool   // see emptydisks.go
	zoned            bool   // see zones.go
	stepwise         bool   // see stepwise.go
	firstVersion     uint32 // unless zero, see versions.go
	raiseAfter       time.Duration
}

// timing is what replicas are configured with, and need not agree on.
type timing struct {
	election, lease, session, cache, grace time.Duration
	logBytes                               int
}

func (t timing) leases() *pb.Leases {
	return &pb.Leases{Session: int64(t.session), Cache: int64(t.cache), Grace: int64(t.grace)}
}

func drawSettings(d rng, seed uint64) settings {
	s := settings{
		replicas:            pick(d, 1, 3, 3, 3, 5, 5, 5),
		proxies:             pick(d, 1, 2, 2, 3),
		clients:             2 + d.rand.IntN(5),
		bounds:              leaseBounds,
		varyTiming:          d.chance(0.5),
		latency:             pick(d, 100*µs, ms, ms, 4*ms, 12*ms),
		sync:                pick(d, 200*µs, 2*ms, 2*ms, 10*ms),
		turn:                pick(d, 0, 200*µs, 3*ms),
		tick:                pick(d, 10*ms, 20*ms, 30*ms),
		paths:               pick(d, 1, 2, 4, len(allPaths)),
		thinkTime:           pick(d, 40*ms, 100*ms, 100*ms, 300*ms),
		storm:               d.about(8 * time.Second),
		gap:                 pick(d, 200*ms, 600*ms, 600*ms, 1500*ms),
		outage:              pick(d, 200*ms, time.Second, 2*time.Second, 4*time.Second),
		targetedFaultChance: pick(d, 0, 0.1, 0.4),
		replicaFaultsOnly:   d.chance(0.08),
		repeatHeartbeats:    d.chance(0.25),
		withACLs:            seed%aclEvery == 0,
		fanoutRate:          pick(d, 0, 0, 0, 1),
		withFeeds:           seed > FeedSeeds && seed <= lastFeedSeed,
		withGroup:           d.chance(groupChance),
	}
	if seed > ResultSeeds && seed <= lastResultSeed {
		s.withResults = true
		s.withGroup = false // whose small pages would not hold a sequential name
	}
	if seed%wideEvery == 0 {
		s.alwaysWideFrom = 1
	}
	s.founders, s.operatorMistakes = s.replicas, !s.replicaFaultsOnly && d.chance(0.5)
	if s.operatorMistakes {
		s.founders = min(s.replicas, pick(d, 1, 3, 5, 5, 5))
		s.neighbour = pick(d, noNeighbour, noNeighbour, noNeighbour, noNeighbour, earlierCell, restoredCell)
	}
	if d.chance(0.05) {
		s.storm *= 4
	}
	if s.replicaFaultsOnly {
		s.outage = 4 * time.Second // longer than a lease, shorter than the grace period
	}
	s.timing = s.drawTiming(d)
	s.contentLimits = state.ContentsLimits{Inline: pick(d, 0, 0, 0, 1, 2), Recent: pick(d, 0, 0, 0, 3, 8)}
	if seed > ZooKeeperSeeds && seed <= lastZooKeeperSeed {
		return s.forZooKeeper(d)
	}
	if seed%LivenessEvery == 0 {
		return s.forLiveness(d)
	}
	if seed%steppedEvery == 0 {
		s.stepped, s.steps = true, s.drawSteps(d)
	}
	s.lowSpace = seed%lowSpaceEvery == 0
	if seed > HistorySeeds && seed <= UpgradeSeeds {
		s = s.forHistory(d)
	}
	if seed > DeclaredSeeds && seed <= EmptyDiskSeeds {
		s = s.forDeclaredBadDisks(d)
	}
	s.leavesEmptyDisks = seed > EmptyDiskSeeds && seed <= ZoneSeeds
	if seed > ZoneSeeds && seed <= UpgradeSeeds {
		s = s.forZones(d)
	}
	if seed > UpgradeSeeds && seed <= StepwiseSeeds {
		s = s.forUpgrade(d)
	}
	if seed > StepwiseSeeds && seed <= VouchingSeeds {
		s = s.forStepwise()
	}
	if seed > VouchingSeeds && seed <= SmallPoolSeeds && s.operatorMistakes {
		s.requireProof, s.strands = d.chance(0.5), true
	}
	if seed > SmallPoolSeeds {
		s.sessionMemory = pick(d, 8, 12, 20, 40) << 10
	}
	return s
}

func (s settings) drawTiming(d rng) timing {
	t := timing{
		election: pick(d, 150*ms, consensus.DefaultElectionTimeout, consensus.DefaultElectionTimeout, 300*ms, 900*ms),
		session:  pick(d, 600*ms, time.Second, 2*time.Second),
		grace:    pick(d, 0, time.Second, 2*time.Second, 3*time.Second),
		logBytes: 1 << (10 + d.rand.IntN(8)),
	}
	t.lease = pick(d, consensus.DefaultLease, t.election*19/20, t.election*19/20) // the long ones outlast an election
	t.cache = t.session / pick[time.Duration](d, 1, 2, 3, 4)
	if s.replicaFaultsOnly {
		t.session, t.grace = 2*time.Second, 5*time.Second
	}
	return t
}
