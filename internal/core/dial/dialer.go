// Package dial decides whom a caller dials, when, and which answer it uses. Clients, new proxies and commands all run it.
//
// A server that has hung still accepts connections, and then says nothing. So does one that is crowded or far away.
// A Dialer does not try to tell them apart. It lets a slow handshake go on, begins one with another server beside it
// after a wait that grows with the number that are open, and takes the first answer that will do. So a crowded
// server's work is not thrown away, and a frozen one that wakes finds a hello waiting.
//
// Reconnecting, searching, moving and voting differ only in which servers they try and which answer they take:
//
//   - book.go has the addresses that are known, and table.go ranks the servers behind them;
//   - pace.go begins and ends attempts, and answer.go judges what comes of them;
//   - return.go slows down while servers are dead, and notices that they are back;
//   - probe.go finds the servers that run among many that have hung;
//   - goal.go has the reasons to dial while there is a connection;
//   - vote.go greets servers for a Census, which says which cell is meant (P13);
//   - rollcall.go greets the rest before that cell is used, and lookout.go afterwards, in case it has been restored;
//   - headstart.go begins those greetings early if the first is slow;
//   - held.go checks that the server whose connection waits for that still runs;
//   - refusal.go says when to give up.
//
// The Python client has the same logic. Both run the scenarios in testdata.
package dial

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/bastion/internal/address"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// longAgo is before every reading of a clock, which may be below zero.
const longAgo clock.Instant = math.MinInt64 / 2

// A Need is what a caller dials for.
type Need uint8

const (
	// ForSession takes a server that has joined the cell. Such callers are many, so it makes few handshakes.
	ForSession Need = iota
	// ForStatus also takes one that has joined no cell, if no other answers.
	ForStatus
	// ForID is ForStatus, but greets the servers side by side from the start.
	ForID
	// ForCensus greets them so too, and goes on for as long as it is run. It uses no connection.
	ForCensus
)

// A Caller is who dials.
type Caller struct {
	Cell      string // as address.ParseCell reads it
	CellID    uint64 // unless it is zero, the cell that an earlier step has found
	Zone      string
	Lease     time.Duration // of its session, or zero until Granted
	Placement Placement
	Need      Need
	Purpose   Purpose
	Certified bool // as in Config
	LooksUp   bool // it can do a LookUp; if not, names are dialled as they are
	// MayHaveMore, unless it is nil, reports whether the process can spare another socket for a caller that has so many.
	MayHaveMore func(sockets int) bool
}

// An ID names one attempt to connect.
type ID uint32

// A Verb is a kind of Action.
type Verb uint8

// The verbs.
const (
	LookUp  Verb = iota + 1 // find the servers of Addr, and call Resolved
	Connect                 // connect to Addr, and call Connected or Failed
	Greet                   // make the handshake, and call Answered or Failed
	Close                   // end the attempt, of which nothing more need be reported
	Use                     // use its connection, in place of any other
	Probe                   // connect to Addr, close our half, and call Awake if the server closes its own
)

// An Action is what a Dialer asks of its driver. Each attempt ends with one Close or one Use.
type Action struct {
	Verb    Verb
	Attempt ID
	Addr    string

	// These are for the hello.
	Cell, Zone      string
	CellID          uint64
	WantsAllProxies bool
}

// A Dialer keeps one caller connected. After any other call, its driver calls Next until that has nothing.
// It is not safe for concurrent use.
type Dialer struct {
	caller Caller
	rand   rand.PCG
	book   book

	// cell is the only one that it will talk to. Its id is zero until a session has been opened or the caller has given one.
	cell   identity
	census *Census // nil once a session has been opened, or if the caller gave the id
	// met is the cell from which the book was learned. A learned address must lead there, as it may have passed to another (P13).
	met uint64
	// lastingID is that cell's, by which a later restore of an older backup is recognised.
	lastingID uint64
	// replaced says that the cell's restoration has been found serving. Nothing more is dialled, in this session or a later one.
	replaced error

	hasSession bool
	present    connection
	goal       goal
	noMoveTill clock.Instant // a move has failed, and till then only a drain prompts another

	signOfLifeAt clock.Instant // see return.go

	effort  *effort // nil at rest, so that an idle client holds little
	lastID  ID
	actions []Action
}

type identity struct {
	name string
	id   uint64
}

// A connection is the one in use. Its server is empty if there is none.
type connection struct {
	server, remote string // as dialled and as reached; both canonical
	zone           string
	wasOfUse       bool
	asked          *pb.Move // it waits for the session to open, since the next hello must name that
}

// An effort is all the dialling since a connection was last of use.
type effort struct {
	table
	attempts []*attempt // oldest first
	vote     *vote      // takes the place of the table while there is no telling which cell is meant

	crowdWait  time.Duration // between handshakes, once servers have shown that they have too many
	lag        time.Duration // see RanLate
	stalls     int           // handshakes that have been silent for a turn
	givenUp    int           // attempts that were closed for the sake of their sockets
	hasProbed  bool
	useless    int           // handshakes that have ended, and come to nothing
	pauseUntil clock.Instant // no connection is begun before then
	awaited    string        // the name whose look-up ends that pause, if any
	wakeAt     clock.Instant
	beganAt    clock.Instant // when it first had something to do, or Never
	unjoinedAt clock.Instant // when a server with no cell first answered, or Never

	lastError error
	refusal   error // why to give up, whatever the other servers are: see refusal.go
}

// New returns a Dialer that has no connection. It fails if the caller's cell or zone is malformed.
func New(caller Caller, seed uint64) (*Dialer, error) {
	given, err := address.ParseCell(caller.Cell)
	if err != nil {
		return nil, err
	}
	if caller.Zone, err = address.ParseZone(caller.Zone); err != nil {
		return nil, err
	}
	d := &Dialer{caller: caller, cell: identity{id: caller.CellID}, noMoveTill: longAgo}
	d.rand.Seed(seed, 0)
	d.book.givenHasNames = slices.ContainsFunc(given.Addrs, address.HasName)
	d.effort = newEffort(given)
	if caller.CellID == 0 {
		d.beginCensus(given)
	}
	return d, nil
}

func (d *Dialer) beginCensus(given address.Cell) {
	caller := d.caller
	d.census = NewCensus(Config{Cell: given, Certified: caller.Certified, Pinned: caller.Placement == Pinned, Offset: uint(d.rand.Uint64()), Bound: d.cell.id})
}

// Successor returns a Dialer for the session after this one's, which must have been opened. It keeps to the same cell,
// which may have been restored meanwhile, so it calls the roll as a new caller does.
func (d *Dialer) Successor(seed uint64) *Dialer {
	next := &Dialer{caller: d.caller, book: d.book, met: d.met, lastingID: d.lastingID, replaced: d.replaced, noMoveTill: longAgo}
	next.cell = d.cell // mutant:identity-Redial
	next.rand.Seed(seed, 0)
	given, _ := address.ParseCell(d.caller.Cell) // New has checked it
	next.beginCensus(given)
	return next
}

func newEffort(given address.Cell) *effort {
	return &effort{table: table{given: given, isStale: true}, pauseUntil: longAgo, wakeAt: clock.Never, beganAt: clock.Never, unjoinedAt: clock.Never}
}

// exert returns the effort, which it begins if need be, with its table up to date.
func (d *Dialer) exert() *effort {
	if d.effort == nil {
		given, _ := address.ParseCell(d.caller.Cell) // New has checked it
		d.effort = newEffort(given)
	}
	if d.effort.isStale {
		d.effort.fill(&d.book, d.caller, &d.rand)
	}
	return d.effort
}

func (d *Dialer) isConnected() bool { return d.present.server != "" }

// Next returns what to do now, if there is anything.
func (d *Dialer) Next(now clock.Instant) (Action, bool) {
	if len(d.actions) == 0 && d.replaced == nil && (d.effort != nil || !d.isConnected()) {
		d.advance(now)
	}
	if d.effort != nil {
		d.effort.beganAt = min(d.effort.beganAt, now)
	}
	if len(d.actions) == 0 {
		d.actions = nil
		return Action{}, false
	}
	action := d.actions[0]
	d.actions = d.actions[1:]
	return action, true
}

// Deadline returns when to call Next again, once it has had nothing.
func (d *Dialer) Deadline() clock.Instant {
	if d.effort == nil || d.replaced != nil {
		return clock.Never
	}
	return d.effort.wakeAt
}

func (d *Dialer) ask(a Action) { d.actions = append(d.actions, a) }

// Opened binds the Dialer, for good, to the cell that has just opened its session. The driver is to run the Lookout.
func (d *Dialer) Opened(now clock.Instant, cell string, id uint64) *Lookout {
	d.cell = identity{cell, id}
	lookout := d.newLookout()
	d.census = nil
	d.hasSession = true
	d.goal = goal{}
	d.closeAll() // their hellos name no session, and perhaps no cell (P13) // mutant:identity-Opened
	d.present.wasOfUse = true
	d.restIfDone()
	if asked := d.present.asked; asked != nil {
		d.present.asked = nil
		d.Move(now, asked)
	}
	return lookout
}

// Granted gives the length of the session's lease, which the cell may have chosen.
func (d *Dialer) Granted(lease time.Duration) { d.caller.Lease = lease }

// Renewed says that the connection has been of use.
func (d *Dialer) Renewed() {
	d.present.wasOfUse = true
	if d.goal.isNone() {
		d.closeAll()
	}
	d.restIfDone()
}

// Disconnected says that the connection has ended. Attempts that are under way go on.
func (d *Dialer) Disconnected(now clock.Instant) {
	if !d.isConnected() {
		return
	}
	e := d.exert()
	d.suspectPresent()
	if !d.present.wasOfUse {
		left := e.find(d.present.server)
		left.wasUseless = true
		d.backOff(now, left)
		d.noteUseless(now, left)
	} else if len(e.attempts) == 0 {
		e.pauseUntil = now.Add(d.upTo(reconnectJitter))
	}
	d.present = connection{}
	d.goal = goal{}
}

// Reset forgets the attempts, which the driver ends, and the connection and the session.
func (d *Dialer) Reset() {
	d.actions = nil
	d.effort = nil
	d.present = connection{}
	d.goal = goal{}
	d.hasSession = false
}

// Census returns who has answered where. It is nil once the cell is settled.
func (d *Dialer) Census() *Census { return d.census }

func (d *Dialer) upTo(most time.Duration) time.Duration {
	return time.Duration(d.rand.Uint64() % uint64(most))
}

// pause returns how long to wait after so many failures in a row.
func (d *Dialer) pause(failures int, longest time.Duration) time.Duration {
	full := min(minPause<<min(failures-1, 8), longest)
	return full/2 + d.upTo(full/2)
}
