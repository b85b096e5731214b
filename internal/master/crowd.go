package master

// One change can owe a frame to each of 30,000 cachers, and then another to each
// watcher. Sent all at once, those fill every queue between here and the
// clients, and all other calls wait behind them. So a crowd is served a part at
// a time. To put it off is always safe: the change waits for its cachers
// whenever they are told, and a renewal tells them if we have not (C5).

import "github.com/tallowmere/bastion/internal/clock"

const (
	// crowd is how many make one. Fewer are served at once, ahead of any crowd.
	crowd = 256
	// crowdPerLink bounds the frames of one Flush, and those not yet
	// acknowledged. A proxy deals with so many in a few milliseconds.
	crowdPerLink = 1024
	// crowdAtOnce is the same for the master, however many links it has. Their
	// acknowledgements share a queue with KeepAlives, and must not hold those up.
	crowdAtOnce = 8 * crowdPerLink

	// More cachers than a throng are left to their next renewals, which come evenly
	// and are sent anyway. To tell them takes a second or so even then, and can
	// fill a proxy's link until TCP's repeats keep it full (journal/million.md).
	throng = 1 << 18

	// Crowds may take a frame for each session every second, and save up for
	// three. So a change to a name that the whole fleet watches goes at full
	// speed, and a client that keeps making such changes slows only itself.
	crowdSavings  = 3
	smallestFleet = 10_000 // counts as this many
)

type crowds struct {
	throng int // as above; a test has no room for so many

	telling []*round // with cachers who have yet to be told
	waking  []read   // watchers whose contest is over
	woken   int      // watchers who were answered at once, since the last Flush

	unacknowledged int     // about; those who stay silent are soon forgotten
	spent          float64 // of the savings, in frames
	ticked         clock.Instant
}

// tell starts to tell a round's cachers, unless they are more than a throng.
func (m *Master) tell(r *round) {
	switch n := len(r.cachers); {
	case n <= crowd:
		m.tellSome(r, crowd)
	case n <= m.crowds.throng:
		r.paced = true
		m.crowds.telling = append(m.crowds.telling, r)
	}
}

// wake looks again at watchers, sooner or later.
func (m *Master) wake(watchers []read) {
	if len(watchers) > crowd || m.crowds.woken >= crowdAtOnce { // one change can wake the watchers of many names
		m.crowds.waking = append(m.crowds.waking, watchers...)
	} else {
		m.crowds.woken += len(watchers)
		m.resume(watchers)
	}
}

func (m *Master) fleet() float64 { return float64(max(m.state.SessionCount(), smallestFleet)) }

// crowdRoom returns how many watchers may be answered now, and how many cachers told.
func (m *Master) crowdRoom() (wake, tell int) {
	most := min(crowdPerLink*m.clientLinks(), crowdAtOnce)
	wake = max(min(most, int(crowdSavings*m.fleet()-m.crowds.spent)), 0)
	return wake, max(min(wake, most-m.crowds.unacknowledged), 0)
}

// clientLinks leaves out the links with no clients, as most replicas' own are.
func (m *Master) clientLinks() (n int) {
	for _, l := range m.links {
		if l.renews {
			n++
		}
	}
	return max(n, 1)
}

// serveCrowds does one Flush's part, and reports whether the next could do more.
// Watchers come first, or a name that is written without pause would starve them.
func (m *Master) serveCrowds() (more bool) {
	c := &m.crowds
	c.woken = 0
	if len(c.waking) > 0 {
		room, _ := m.crowdRoom()
		some := c.waking[:min(len(c.waking), room)]
		if c.waking = c.waking[len(some):]; len(c.waking) == 0 {
			c.waking = nil
		}
		c.spent += float64(len(some))
		m.resume(some)
		return len(some) > 0
	}
	if len(c.telling) == 0 {
		return false
	}
	_, room := m.crowdRoom()
	r := c.telling[0]
	told := m.tellSome(r, room)
	c.spent, c.unacknowledged = c.spent+float64(told), c.unacknowledged+told
	if r.told >= len(r.cachers) {
		c.telling[0], c.telling = nil, c.telling[1:]
		return len(c.telling) > 0
	}
	return false
}

func (m *Master) tickCrowds() {
	c := &m.crowds
	c.spent = max(c.spent-m.fleet()*m.now.Sub(c.ticked).Seconds(), 0)
	c.unacknowledged, c.ticked = c.unacknowledged*7/8, m.now
}
