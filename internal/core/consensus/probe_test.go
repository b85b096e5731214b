package consensus

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// transmitProbe carries a probe or its reply. It takes no turn of the receiver's loop and none of the
// cell's randomness, so a history in which probes show nothing is as it would be without them.
func (c *cell) transmitProbe(from *replica, msg *pb.PeerMessage) {
	if c.loss > 0 && rand.New(rand.NewPCG(msg.Round, uint64(c.now))).Float64() < c.loss {
		return
	}
	for _, to := range c.reachedBy(from, msg) {
		c.after(time.Millisecond+c.delays[msg.From], func() { to.takeProbe(msg) })
	}
}

func (r *replica) takeProbe(msg *pb.PeerMessage) {
	switch {
	case r.node == nil:
	case r.now < r.wakeAt:
		r.after(r.wakeAt-r.now, func() { r.takeProbe(msg) })
	case !IsPing(msg):
		r.node.Step(r.clock(), msg)
	case msg.Cell == r.node.Cell():
		r.transmit(r, Pong(msg, MemberID{msg.Cell, msg.ToId}, r.timeOfDay()))
	}
}

func isLarge(m *pb.PeerMessage) bool { return m.SizeVT() > 1400 }

// dropLarge loses the large messages from some replicas to others, as a link with a wrong MTU does.
func (c *cell) dropLarge(from, to []*replica) {
	before := c.intercept
	c.intercept = func(m *pb.PeerMessage) bool {
		dropped := isLarge(m) && slices.Contains(from, c.replica(m.From)) && slices.Contains(to, c.replica(m.To))
		return dropped || before != nil && before(m)
	}
}

// narrowLinks lets the large messages of some replicas out at a rate, on each link by itself. Small ones pass them, unless
// they are entries. If shared is set, the rate is that of all of a replica's entries together, and probes pass too.
func (c *cell) narrowLinks(from []*replica, bytesPerSecond int, shared bool) {
	freeAt := map[[2]string]time.Duration{}
	c.intercept = func(m *pb.PeerMessage) bool {
		if !slices.Contains(from, c.replica(m.From)) || m.Kind != pb.PeerMessage_APPEND && (shared || !isLarge(m)) {
			return false
		}
		link, to := [2]string{m.From, m.To}, c.replica(m.To)
		if shared {
			link[1] = ""
		}
		begins := max(freeAt[link], c.now)
		freeAt[link] = begins + time.Duration(m.SizeVT())*time.Second/time.Duration(bytesPerSecond)
		for at := begins + 100*time.Millisecond; at < freeAt[link]; at += 100 * time.Millisecond {
			c.after(at-c.now, func() { to.input(func() { to.node.Receiving(to.clock(), m.From) }) })
		}
		c.after(freeAt[link]-c.now, func() { c.deliver(m) })
		return true
	}
}

// quietCell is shippedCell without the long wait for the election timeout to shorten.
func quietCell(t *testing.T, size int) (*cell, *replica, []*replica) {
	c := newCell(t, 1, size)
	master := c.startAsShipped()
	c.run(time.Second)
	return c, master, c.except(master)
}

// No write reaches such a master, so it has only small entries to commit.
func TestMasterThatCallsCannotReachHandsOver(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(c *cell, master, rest []*replica){
		"large packets do not come in": func(c *cell, master, rest []*replica) { c.dropLarge(rest, master) },
		"large packets do not go out":  func(c *cell, master, rest []*replica) { c.dropLarge(master, rest) },
		"its link favours small ones":  func(c *cell, master, _ []*replica) { c.narrowLinks(master, 60_000, false) },
	} {
		for _, size := range []int{3, 5} {
			t.Run(name, func(t *testing.T) {
				c, master, rest := quietCell(t, size)
				spoil(c, []*replica{master}, rest)
				if next := c.wantSuccessor(master, 2*time.Second, "calls of real size"); !next.node.leader.predecessor.released {
					c.fail("the mastership moved by an election, which starts a grace period")
				}
				c.wantNoElection(10 * time.Second)
			})
		}
	}
}

// The first has used up the followers' one complaint a minute of a master that is merely slow.
func TestSecondMasterThatCallsCannotReachHandsOverToo(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	for range 2 {
		c.dropLarge(c.except(master), []*replica{master})
		master = c.wantSuccessor(master, 2*time.Second, "calls of real size")
	}
	c.wantNoElection(5 * time.Second)
}

// In TLS a handshake needs large packets, so followers that have lost their connections to such a master cannot even complain.
func TestMasterThatCallsCannotReachHandsOverThoughItHearsOnlyABareMajority(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5, 7} {
		c, master, rest := quietCell(t, size)
		c.cut(master, rest[:size/2])
		c.run(2 * time.Second)
		c.dropLarge(rest, []*replica{master})
		c.wantSuccessor(master, 3*time.Second, "calls of real size")
		c.wantNoElection(10 * time.Second)
	}
}

// The entries that some followers lack cannot get out, so those never acknowledge anything to this master.
func TestMasterThatCallsCannotReachHandsOverThoughItCannotCatchSomeFollowersUp(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		c, old, rest := quietCell(t, size)
		master, behind := rest[0], rest[1:1+size/2]
		c.dropLarge(c.replicas, behind)
		c.padding = 2000
		c.write(old, 1)
		c.check(old.node.HandOver(old.clock(), master.name, nil))
		c.await("it is elected", leads(master))
		c.intercept = nil
		c.dropLarge([]*replica{master}, c.replicas)
		c.await("it serves", master.holdsLease)
		c.wantSuccessor(master, 2*time.Second, "calls of real size")
		c.wantNoElection(3 * time.Second)
	}
}

// The snapshot fills the master's link, so that probes fail there. A successor would only begin it again.
func TestFollowerThatIsSentASnapshotDoesNotDeposeItsSender(t *testing.T) {
	t.Parallel()
	c, master, rest := cellWithSmallLogs(t)
	c.streamTime = 10 * time.Second
	rest[0].kill()
	c.write(master, 200)
	rest[0].start()
	c.await("a snapshot is on its way", func() bool { return master.node.streams[rest[0].name] })
	c.dropLarge([]*replica{master}, c.replicas)
	c.wantNoElection(8 * time.Second)
}

func TestOneFollowersComplaintDeposesNobodyWhileOthersAreDown(t *testing.T) {
	t.Parallel()
	c, master, rest := quietCell(t, 5)
	c.cut(rest[0], c.except(rest[0]))
	c.run(2 * time.Second)
	c.dropLarge(rest[1:2], []*replica{master})
	c.wantNoElection(10 * time.Second)
}

func TestLargePacketsThatAreLostElsewhereDeposeNobody(t *testing.T) {
	t.Parallel()
	for name, bad := range map[string]func(*cell, []*replica) []*replica{
		"at two followers": func(_ *cell, rest []*replica) []*replica { return rest[:2] },
		"everywhere":       func(c *cell, _ []*replica) []*replica { return c.replicas },
	} {
		t.Run(name, func(t *testing.T) {
			c, _, rest := quietCell(t, 5)
			c.dropLarge(c.replicas, bad(c, rest))
			c.dropLarge(bad(c, rest), c.replicas)
			c.wantNoElection(10 * time.Second)
		})
	}
}

func TestBusyMasterStaysThoughItsProbesAreLate(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	c.narrowLinks([]*replica{master}, 20_000, false)
	for range 80 {
		master.node.Busy(master.clock(), 100*time.Millisecond)
		c.wantNoElection(100 * time.Millisecond)
	}
}

// The other one behind the link has the longest log, and finds nothing wrong with the master.
func TestMastershipLeavesTwoReplicasBehindOneBadLink(t *testing.T) {
	t.Parallel()
	for i := range 8 {
		c, master, rest := quietCell(t, 5)
		site := []*replica{master, rest[i%4]}
		if i >= 4 { // the chosen successor is not told, so each campaigns in its turn
			c.intercept = func(m *pb.PeerMessage) bool { return m.Kind == pb.PeerMessage_TIMEOUT_NOW }
		}
		c.dropLarge(site, c.except(site...))
		c.padding = 2000
		term := master.node.self.term
		c.wantCommitsWithin(2*time.Second, 5*time.Second)
		if next := c.latestMaster(); slices.Contains(site, next) || next.node.self.term != term+1 {
			c.fail("%s is master, after %d terms", next.name, next.node.self.term-term)
		}
	}
}

func TestLargeEntryOnLinksThatAreAllNarrowDeposesNobody(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	c.narrowLinks(c.replicas, 60_000, false)
	c.padding = 260_000
	master.propose()
	last := master.node.leader.last
	c.wantNoElection(15 * time.Second)
	if master.store.at.Index < last {
		c.fail("the entry has not committed")
	}
}

func TestSnapshotIsNoExcuseIfOthersCouldCommit(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(c *cell, master *replica, rest []*replica){
		"the master's entries are lost": func(c *cell, master *replica, _ []*replica) { c.loseEntriesOf(master, pb.PeerMessage_APPEND) },
		"it is cut off from two others": func(c *cell, master *replica, rest []*replica) { c.cut(master, rest[2:]) },
	} {
		t.Run(name, func(t *testing.T) {
			c, master, rest := quietCell(t, 5)
			c.streamTime = time.Minute
			rest[0].restartWith(image{})
			c.await("a snapshot is on its way", func() bool { return master.node.streams[rest[0].name] })
			spoil(c, master, rest)
			c.wantCommitsWithin(3*time.Second, 5*time.Second)
		})
	}
}

func (c *cell) cut(r *replica, from []*replica) {
	for _, other := range from {
		c.blocked[[2]string{r.name, other.name}] = true
		c.blocked[[2]string{other.name, r.name}] = true
	}
}

func TestVoterThatCatchesUpIsNoExcuseIfOthersCouldCommit(t *testing.T) {
	t.Parallel()
	c, master, rest := quietCell(t, 5)
	rest[0].kill()
	c.padding = maxMessageBytes
	c.write(master, 3*maxInflightBytes/maxMessageBytes)
	c.padding = 0
	c.narrowLinks([]*replica{master}, 2<<20, true)
	rest[0].start()
	c.cut(master, rest[2:])
	c.wantCommitsWithin(3*time.Second, 5*time.Second)
}

// The follower that answers would need the same snapshot to be sent again, since the others that it reaches cannot sync.
func TestSnapshotIsAnExcuseIfTheOthersDisksAreStuck(t *testing.T) {
	t.Parallel()
	c, master, rest := quietCell(t, 5)
	c.streamTime = 6 * time.Second
	rest[0].restartWith(image{})
	c.await("a snapshot is on its way", func() bool { return master.node.streams[rest[0].name] })
	rest[1].syncTime, rest[2].syncTime = forever, forever
	c.wantNoElection(c.streamTime + time.Second)
	c.write(master, 1)
}

// shareLinks lets the master's entries out at a rate, through a queue that gives each connection an equal share.
// So a probe passes them, and takes five times as long as on the idle link. The other replicas' links are idle, and have a rate of others.
func (c *cell) shareLinks(master *replica, bytesPerSecond, others int) {
	c.narrowLinks([]*replica{master}, bytesPerSecond, true)
	entries := c.intercept
	c.intercept = func(m *pb.PeerMessage) bool {
		if ConnectionsFor(m.Kind)[0] != ProbeConnection {
			return entries(m)
		}
		rate := others
		if m.From == master.name {
			rate = bytesPerSecond / 5
		}
		c.after(time.Duration(m.SizeVT())*time.Second/time.Duration(rate), func() { c.transmitProbe(c.replica(m.From), m) })
		return true
	}
}

// flood has the master propose 2 MB a second for a period, and reports whether it was replaced.
func (c *cell) flood(master *replica, period time.Duration) (replaced bool) {
	c.padding = 200_000
	for end := c.now + period; c.now < end && c.latestMaster() == master; c.run(100 * time.Millisecond) {
		master.propose()
	}
	return c.latestMaster() != master
}

// Each entry commits soon after the one before, but the queue grows.
func TestMasterWhoseEntriesQueueOnANarrowLinkHandsOver(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	c.shareLinks(master, 5<<20, 100<<20)
	if !c.flood(master, 4*time.Second) {
		c.fail("it has stayed")
	}
	c.wantSuccessor(master, time.Second, "calls of real size")
}

func TestFloodOnLinksThatAreAllAsNarrowDeposesNobody(t *testing.T) {
	t.Parallel()
	for _, distance := range []time.Duration{0, 20 * time.Millisecond} {
		c, master, _ := quietCell(t, 5)
		for _, r := range c.replicas {
			c.delays[r.name] = distance
		}
		c.shareLinks(master, 5<<20, 5<<20)
		if c.flood(master, 8*time.Second) {
			c.fail("it was replaced")
		}
	}
}

// narrowHosts lets all that each replica sends out through one queue of its own, at a rate.
func (c *cell) narrowHosts(bytesPerSecond int) {
	freeAt := map[string]time.Duration{}
	c.intercept = func(m *pb.PeerMessage) bool {
		freeAt[m.From] = max(freeAt[m.From], c.now) + time.Duration(m.SizeVT())*time.Second/time.Duration(bytesPerSecond)
		c.after(freeAt[m.From]-c.now, func() {
			if ConnectionsFor(m.Kind)[0] == ProbeConnection {
				c.transmitProbe(c.replica(m.From), m)
			} else {
				c.deliver(m)
			}
		})
		return true
	}
}

// Late probes of the master bring probes of the others, which must not in their turn keep it in doubt.
func TestProbesDoNotFillNarrowLinks(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{125_000, 375_000} {
		c, _, _ := quietCell(t, 5)
		c.narrowHosts(rate)
		c.run(2 * time.Second)
		c.padding = rate / 8 // which holds up the commits for a while
		c.await("a master takes a large entry", func() bool { return c.latestMaster() != nil && c.latestMaster().propose() })
		c.padding = 0
		c.wantCommitsWithin(1500*time.Millisecond, 10*time.Second)
	}
}

// Without probes, such links carry small writes in a fraction of a second.
func TestProbesDoNotFillTheNarrowestLinks(t *testing.T) {
	t.Parallel()
	c, _, _ := quietCell(t, 5)
	c.narrowHosts(60_000)
	c.wantCommitsWithin(5*time.Second, 20*time.Second)
	c.wantCommitsWithin(500*time.Millisecond, 20*time.Second)
}

// A token bucket passes a tiny probe at once, so only a larger one shows how narrow it is.
func TestProbesSeldomTryLinksThatLetBurstsThrough(t *testing.T) {
	t.Parallel()
	c, _, _ := quietCell(t, 5)
	c.narrowHosts(125_000)
	narrow, larger := c.intercept, 0
	c.intercept = func(m *pb.PeerMessage) bool {
		if len(m.Padding) <= tinyProbeBytes {
			return false
		}
		larger++
		return narrow(m)
	}
	c.run(10 * time.Second)
	larger = 0
	c.wantNoElection(15 * time.Second)
	if larger > 0 {
		c.fail("there were %d larger probes and replies", larger)
	}
}

// Heartbeats and pings alone take most of such a link.
func TestKnownIssueReplicasOwnMessagesFillTheNarrowestLinks(t *testing.T) {
	t.Parallel()
	c, _, _ := quietCell(t, 5)
	c.narrowHosts(25_000)
	knownbug.Expect(t, func() error {
		if longest := c.wantCommitsWithin(forever, 20*time.Second); longest > 5*time.Second {
			return fmt.Errorf("a change waited for %v", longest)
		}
		return nil
	})
}

// narrowCell returns a cell whose followers have all found that the network is narrow.
func narrowCell(t *testing.T) (*cell, *replica, []*replica) {
	c, _, _ := quietCell(t, 5)
	c.narrowHosts(125_000)
	c.run(10 * time.Second)
	master := c.latestMaster()
	for _, r := range c.except(master) {
		if !r.node.probes.allNarrow {
			c.fail("%s has not found the network narrow", r.name)
		}
	}
	return c, master, c.except(master)
}

func TestMasterWithAWrongMTUHandsOverOnANarrowNetwork(t *testing.T) {
	t.Parallel()
	c, master, rest := narrowCell(t)
	c.dropLarge(rest, []*replica{master})
	c.wantSuccessor(master, 4*time.Second, "calls of real size")
}

// A probe on such a network is seldom as quick as the quickest ping.
func TestFollowersFindThatANetworkWithJitterHasWidened(t *testing.T) {
	t.Parallel()
	for _, jitter := range []time.Duration{10 * time.Millisecond, 15 * time.Millisecond, 30 * time.Millisecond} {
		c, master, rest := narrowCell(t)
		c.intercept = func(m *pb.PeerMessage) bool {
			switch m.Kind {
			case pb.PeerMessage_PROBE, pb.PeerMessage_PROBE_REPLY:
				c.after(c.upTo(jitter), func() { c.transmitProbe(c.replica(m.From), m) })
			case pb.PeerMessage_PING, pb.PeerMessage_PONG:
				c.after(c.upTo(jitter), func() { c.deliver(m) })
			default:
				return false
			}
			return true
		}
		c.wantNoElection(15 * time.Second)
		for _, r := range rest {
			if r.node.probes.allNarrow {
				c.fail("with a jitter of %v, %s still sends %s only tiny probes", jitter, r.name, master.name)
			}
		}
	}
}

// Tiny probes would not show that it is narrow.
func TestMasterThatStaysNarrowWhenTheNetworkWidensHandsOver(t *testing.T) {
	t.Parallel()
	c, master, _ := narrowCell(t)
	c.narrowLinks([]*replica{master}, 60_000, false)
	c.wantSuccessor(master, 4500*time.Millisecond, "calls of real size")
}

// TCP delivers the probes once the fault has ended, and the master's may be the last.
func TestProbesThatAFaultOfTheWholeNetworkHeldUpDeposeNobody(t *testing.T) {
	t.Parallel()
	c, master, _ := quietCell(t, 5)
	ends := c.now + 3*time.Second
	c.intercept = func(m *pb.PeerMessage) bool {
		heldUntil := ends
		if m.To == master.name {
			heldUntil += 2 * time.Second
		}
		if m.Kind != pb.PeerMessage_PROBE || c.now >= heldUntil {
			return false
		}
		c.after(heldUntil-c.now, func() { c.transmitProbe(c.replica(m.From), m) })
		return true
	}
	c.wantNoElection(10 * time.Second)
}

// The others may answer again before the master has been asked again.
func TestEndOfAFaultOfTheWholeNetworkDeposesNobody(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 4500 * time.Millisecond} {
		c, _, _ := quietCell(t, 5)
		c.dropLarge(c.replicas, c.replicas)
		c.wantNoElection(lasts)
		c.intercept = nil
		c.wantNoElection(maxProbePause + time.Second)
	}
}

// afterAFollowersCut loses all that one follower of three sends, for long enough that its probes
// become rare. It calls then with the cut just ended, at each point of the pause between two probes.
func afterAFollowersCut(t *testing.T, then func(c *cell, master, other *replica)) {
	t.Helper()
	for lasts := 8 * time.Second; lasts < 8*time.Second+maxProbePause; lasts += time.Second {
		c, master, rest := quietCell(t, 3)
		c.intercept = func(m *pb.PeerMessage) bool { return m.From == rest[0].name }
		c.wantNoElection(lasts)
		c.intercept = nil
		then(c, master, rest[1])
	}
}

// A complaint of the first follower would count for the second too.
func TestProbesThatAFollowerLostWhileItWasCutOffDeposeNobody(t *testing.T) {
	t.Parallel()
	afterAFollowersCut(t, func(c *cell, master, other *replica) {
		c.wantNoElection(time.Second)
		c.blocked[[2]string{other.name, master.name}] = true
		c.wantNoElection(maxProbePause)
	})
}

func TestFollowerThatWasCutOffSoonNoticesAWrongMTU(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{0, 300 * time.Millisecond, 3 * time.Second} {
		afterAFollowersCut(t, func(c *cell, master, _ *replica) {
			c.wantNoElection(later)
			c.dropLarge(c.except(master), []*replica{master})
			c.wantSuccessor(master, 2*time.Second, "calls of real size")
		})
	}
}

func TestMasterWhoseFaultOutlastsTheNetworksHandsOver(t *testing.T) {
	t.Parallel()
	c, master, rest := quietCell(t, 5)
	c.dropLarge(c.replicas, c.replicas)
	c.run(9 * time.Second)
	c.intercept = nil
	c.dropLarge(rest, []*replica{master})
	c.wantSuccessor(master, 5*time.Second, "calls of real size")
}

// The fault of the whole network may end just after the last probe that it loses.
func TestMasterWhoseFaultOutlastsTheNetworksGoesInTimeWheneverThatEnds(t *testing.T) {
	t.Parallel()
	for lasts := 5 * time.Second; lasts < 9*time.Second; lasts += 500 * time.Millisecond {
		c, master, rest := quietCell(t, 3)
		c.dropLarge(c.replicas, c.replicas)
		c.run(lasts)
		c.intercept = nil
		c.dropLarge(rest, []*replica{master})
		c.wantSuccessor(master, 5*time.Second, "calls of real size")
	}
}

// Followers cannot tell it from a master that has died, so a long delay moves the mastership by an election.
func TestSuddenDelayOfTheMasterCostsLittleTime(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{150 * time.Millisecond, 700 * time.Millisecond, 4 * time.Second} {
		c, master, _ := quietCell(t, 5)
		c.delays[master.name] = delay
		c.wantCommitsWithin(time.Second, 2*time.Second)
	}
}

// TCP turns the loss of a packet into a delay of all that follows it on its connection. We take the worst, a timeout each time.
func TestMasterThatLosesSomePacketsCostsLittleTime(t *testing.T) {
	t.Parallel()
	const retransmit, packetBytes = 200 * time.Millisecond, 1400
	for _, loss := range []float64{0.01, 0.03, 0.05} {
		c, master, _ := quietCell(t, 5)
		freeAt := map[direction]time.Duration{}
		c.intercept = func(m *pb.PeerMessage) bool {
			if m.From != master.name && m.To != master.name {
				return false
			}
			way := direction{m.From, m.To, ConnectionsFor(m.Kind)[0]}
			arrives := c.now
			for wait := retransmit; !c.chance(math.Pow(1-loss, float64(1+m.SizeVT()/packetBytes))) && wait < time.Second; wait *= 2 {
				arrives += wait
			}
			freeAt[way] = max(freeAt[way], arrives)
			c.after(freeAt[way]-c.now, func() { c.deliver(m) })
			return true
		}
		c.padding = 2000
		c.wantCommitsWithin(time.Second, 5*time.Second)
	}
}

// A busy master takes late probes for the effect of its load, lest a flood depose it (P11).
func TestKnownIssueBusyMasterWithAWrongMTUStays(t *testing.T) {
	t.Parallel()
	c, master, rest := quietCell(t, 5)
	c.dropLarge(rest, []*replica{master})
	c.dropLarge([]*replica{master}, rest)
	for range 50 {
		master.node.Busy(master.clock(), 100*time.Millisecond)
		c.run(100 * time.Millisecond)
	}
	knownbug.Expect(t, func() error {
		if master.node.leader != nil {
			return errors.New("it is still master after 5 s")
		}
		return nil
	})
}
