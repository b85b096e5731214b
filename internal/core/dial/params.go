package dial

import "time"

// The Python client has the same values in _core/dial_params.py.
const (
	// turn is how long a server that is well may take to answer. A crowded one lets a hello wait for 0.7 s, and then hangs up.
	turn = time.Second
	// stagger is how long a connection has to be made before the next is begun beside it.
	stagger = turn / 10
	// A caller whose timers are late allows an attempt so many times as much, since each of its steps may be as late.
	lagFactor = 4
	// redialAfter is when a silent address is dialled afresh, since TCP's own retries grow too far apart.
	redialAfter = 2 * turn

	// The first quickHandshakes that are open each hold up the next for a turn. That gets past two hung proxies and two
	// hung replicas within P10's 5 s. Each later one does so for half as long again, up to longestWait.
	quickHandshakes = 4
	longestWait     = 3 * turn
	// Once so many servers have let a hello wait for its turn, it probes at most maxProbes others.
	silentBeforeProbes = 2
	maxProbes          = 16
	// A session whose lease is too short for those turns waits only such a part of it.
	handshakesPerLease = 8
	// A crowded server spends time even on the hellos that it drops. Each that does so doubles the waits, up to this.
	// A session waits half as long at most, and less if its lease is short.
	longestCrowdWait   = 8 * turn
	crowdWaitsPerLease = 3

	// A connection has connectTimeout to be made. It has only a turn if it is a second to its server, or beyond maxSlowConnects.
	connectTimeout  = 8 * turn
	maxSlowConnects = 12
	// handshakeTimeout and longestWait together bound the handshakes that are open, at eleven, or a few more under a short lease.
	handshakeTimeout = 20 * turn
	// LongestAttempt is more than any lasts before it is closed.
	LongestAttempt = connectTimeout + 2*longestWait + handshakeTimeout

	// A pause doubles from minPause. It is at most a turn at one server, and half of that between any two.
	minPause = turn / 40
	// At a server that stays dead the most is a turn for every so many failures, up to longestWait.
	failuresPerTurn = 6
	// reconnectJitter spreads out the clients of a dead proxy, who all find out at one moment.
	reconnectJitter = 2 * minPause

	// The replicas come first after so many misses. Proxies may all be lost together, but a cell that serves has most of its replicas.
	// A silent address or a useless answer is one miss, and a handshake that has had its turn is stalledMisses.
	missesBeforeReplicas = 4
	stalledMisses        = 2

	// fewProxies is how many are tried in one search, since a whole fleet may search at once. It is also how many
	// are tried on the cell's word alone, since from behind NAT their addresses lead nowhere.
	fewProxies = 2
	// maxReplicas bounds the present and former members that are remembered.
	maxReplicas = 32
	// moveCooldown is how long a client that could not move stays where it is.
	moveCooldown = 30 * turn

	// restorationWait is how long after a caller began it waits for a server that may be its cell's restoration's.
	// That outlasts a pause of 3 s, and leaves time to be served within P10's 5 s. Servers that held it up before do not add to it.
	restorationWait = 7 * turn / 2
	// lostServerWait is how long one that the cell has lost has to take either of two connections.
	lostServerWait = turn / 4
	// A new caller greets so many of the proxies that its cell says are running, or more of those whose names may have been moved.
	proxySample      = 3
	namedProxySample = 9
	// A new caller that has had no answer after headStart greets its other servers at once, if it has at most shortList.
	headStart = turn / 4
	shortList = 7
	// A Lookout's pauses grow by half from the first. At the longest, a million clients make 1,100 greetings a second.
	firstLookoutPause   = 2 * turn
	longestLookoutPause = 1200 * turn
	// LookoutTimeout is how long each of its greetings has.
	LookoutTimeout = 8 * turn

	// maxRedraws is how many rounds of a vote follow with no pause while only other cells have answered.
	// An address may be a load balancer, whose next choice is right.
	maxRedraws = 4
)
