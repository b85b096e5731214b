package bastion

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/dial"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/survey"
	"github.com/tallowmere/bastion/internal/version"
)

const (
	dialTimeout    = time.Second // for a connection, and again for its handshake; each grows if it proves too short
	maxDialTimeout = 8 * time.Second
	maxFarTimeout  = 3 * time.Second // the most that a handshake gets for its distance: see race.timeoutOnceHeard
	// hungServers is how many handshakes may time out before the client suspects that it is slow itself.
	hungServers = 3
	minBackoff  = 25 * time.Millisecond // after a round, doubled up to maxBackoff
	maxBackoff  = time.Second
	// reconnectJitter spreads out the clients of a dead proxy, who all find out at one moment.
	reconnectJitter = 50 * time.Millisecond
)

// A connector makes one connection after another.
type connector struct {
	dialer
	book  addressBook
	round addressQueue
	// repeats counts how often each host name has been put back into the round, for the sake of its other servers.
	repeats map[string]int

	survey  *survey.Survey // finds which cell is meant; of no use once cellID is set
	purpose dial.Purpose

	patient  patientHandshake
	greeting greeting // of the latest race
	// crowdedUntil is how long no handshake gives way, because a server has shown that it is alive but has too many.
	crowdedUntil time.Time
	nearEnd      bool // the session has less than lastStretch left

	// These count from when a connection was last of use.
	rounds            int // begun
	connectTimeouts   int // races in which no connection was made in time
	handshakeTimeouts int

	// These four are about the given addresses only, since a learned one may have passed
	// to a stranger long ago. All are forgotten when a server of the cell answers.
	refusal   error                // why to give up: a want of trust, or that the cell has been replaced
	otherCell map[givenServer]bool // the servers that were of another cell when last tried
	untrusted map[givenServer]bool // and those that we could not trust
	others    map[string]int       // for each host name, how many servers it stands for beside the last that was reached

	// The cell's name and id in the latest Welcome that had an id.
	lastCell   string
	lastCellID uint64

	cooldownUntil clock.Instant // a move has failed, and till then only a drain prompts another
}

// A greeting is the part of a hello that can change.
type greeting struct {
	cell           string
	cellID, secret uint64
}

// A givenServer is a given address and, if that is a host name with several addresses, one of those.
type givenServer struct {
	addr     string
	resolved netip.AddrPort
}

// A dialer is all that it takes to dial.
type dialer struct {
	transport wire.Dialer
	principal *pb.Principal
	cell      string // the name of the cell that opened its session, and empty until then; it will talk to no other
	cellID    uint64 // likewise
	past      *pastSeen
	takesOld  bool // it keeps no session, so a server of an earlier release will do
	// roundTrip is the least time that any server has taken to speak, in a handshake that succeeded; zero until one has.
	// It is not the latest, because crowded servers speak late too, and must not be taken to be far away.
	roundTrip time.Duration
}

// A dialResult is a server's answer to a hello.
type dialResult struct {
	conn         *wire.Conn // nil if the answer was a refusal
	welcome      *pb.Welcome
	addr, remote string // as dialed, and as resolved
	server       wire.Server
}

// isOnlyServerAt reports whether a dial of addr can lead to no other server than this connection's.
func (l dialResult) isOnlyServerAt(addr string) bool {
	return addr == l.remote || addr == l.addr && l.server.Others == 0
}

func newConnector(cell string, o options) (*connector, error) {
	book, err := newAddressBook(cell, o.placement)
	book.lookUpAhead = o.lookUpAhead
	return &connector{
		dialer: dialer{transport: o.dial, principal: o.principal, past: &pastSeen{}}, book: book, survey: newSurvey(book, o), repeats: map[string]int{},
		otherCell: map[givenServer]bool{}, untrusted: map[givenServer]bool{}, others: map[string]int{},
	}, err
}

func (c dialer) dial(ctx context.Context, addr string, secret uint64) (dialResult, error) {
	hello := &pb.Hello{Cell: c.cell, CellId: c.cellID, Session: secret, Principal: c.principal, WantsAllProxies: c.cellID == 0}
	hello.Seen = c.past.revision.Load() // mutant:R2-hello
	if !c.takesOld {                    // mutant:V3-dial
		hello.OldestVersion = version.SessionProtocol
	}
	nc, welcome, server, err := wire.DialServer(ctx, c.transport, addr, hello)
	if welcome.GetWentBack() {
		c.past.refusal.Store(welcome.Error)
	}
	if err != nil {
		return dialResult{welcome: welcome, addr: addr, remote: addr, server: server}, err
	}
	return dialResult{conn: wire.NewConn(nc, wire.ClientLimits), welcome: welcome, addr: addr, remote: nc.RemoteAddr().String(), server: server}, nil
}

// runRace goes on with the round, and returns the attempts that have ended, with the one that counts last.
func (k *connector) runRace(ctx context.Context, secret uint64) (finished []*attempt) {
	if now := (greeting{k.cell, k.cellID, secret}); now != k.greeting {
		k.greeting = now
		k.patient.drop() // its hello is out of date (P13)
	}
	if late := k.patient.take(); late != nil {
		return []*attempt{late}
	}
	ctx, release := k.patient.interrupting(ctx)
	defer release()
	if len(k.round.untried) == 0 {
		k.backOff(ctx, secret)
		k.round = addressQueue{untried: k.book.round(), replicas: k.book.knownReplicas()}
		k.rounds++
		clear(k.repeats)
	}
	r := &race{
		dial: func(ctx context.Context, addr string) (dialResult, error) {
			return k.dialerFor(addr).dial(ctx, addr, secret)
		},
		queue:            &k.round,
		connectTimeout:   grownTimeout(k.connectTimeouts),
		handshakeTimeout: grownTimeout(k.handshakeTimeouts - hungServers),
		roundTrip:        k.roundTrip,
		retry:            k.book.round(),
	}
	if k.mayGiveWay(r.handshakeTimeout) {
		r.patient = &k.patient
	}
	finished = r.run(ctx)
	if ctx.Err() == nil || len(finished) > 0 && finished[len(finished)-1].err == nil {
		return finished
	}
	if late := k.patient.take(); late != nil {
		return []*attempt{late}
	}
	return finished
}

// connect makes one attempt, which counts as failed until succeeded is called.
func (k *connector) connect(ctx context.Context, secret uint64) (dialResult, error) {
	finished := k.runRace(ctx, secret)
	if slices.ContainsFunc(finished, (*attempt).showsCrowd) {
		k.crowdedUntil = time.Now().Add(crowdLasts)
	}
	if len(finished) == 0 {
		return dialResult{}, ctx.Err()
	}
	if secret == 0 && k.cellID == 0 { // afterwards each hello names the cell
		k.confirm(ctx, finished)
	}
	for _, a := range finished {
		k.noteResult(a.result, a.err)
		if a.err == nil && (k.roundTrip == 0 || a.heardAfter < k.roundTrip) {
			k.roundTrip = max(a.heardAfter, time.Nanosecond)
		}
	}
	last := finished[len(finished)-1]
	switch {
	case last.gaveWay && last.err != nil: // it did not have all its time, so that was not too short
	case last.connected && last.timedOut():
		k.handshakeTimedOut(last.addr)
	case !last.connected && slices.ContainsFunc(finished, (*attempt).timedOut):
		k.connectTimeouts++
	}
	return last.result, last.err
}

// grownTimeout returns how long to allow after so many timeouts. It may be we who are slow, and hurrying on would not help.
func grownTimeout(timeouts int) time.Duration {
	timeout := dialTimeout
	for ; timeouts > 0 && timeout < maxDialTimeout; timeouts-- {
		timeout = timeout * 3 / 2
	}
	return min(timeout, maxDialTimeout)
}

func (k *connector) noteResult(l dialResult, err error) {
	if err == nil || l.welcome.GetError().GetCode() == pb.Code_OVERLOADED {
		k.learn(l)
		k.refusal = nil
		clear(k.otherCell)
		clear(k.untrusted)
		clear(k.others)
	} else if slices.Contains(k.book.given, l.addr) {
		k.noteFailure(l, err)
		k.tryOtherServers(l)
	}
	k.book.tried(l.addr)
}

// tryOtherServers gives each server that a host name stands for its turn in the round. The dialer begins with another each time.
func (k *connector) tryOtherServers(failed dialResult) {
	if failed.server.Addr.IsValid() && k.repeats[failed.addr] < failed.server.Others && !slices.Contains(k.round.untried, failed.addr) {
		k.repeats[failed.addr]++
		k.round.untried = append(slices.Clip(k.round.untried), failed.addr)
	}
}

// handshakeTimedOut gives the next one longer. Something in the network may accept every connection to a
// learned address and never answer, and a round of those would outlast the session. So once
// handshakes have grown long, a given address is tried again after each learned one.
func (k *connector) handshakeTimedOut(addr string) {
	if grownTimeout(k.handshakeTimeouts-hungServers) > 2*dialTimeout && !slices.Contains(k.book.given, addr) {
		given := k.book.given[0]
		others := slices.DeleteFunc(k.round.untried, func(a string) bool { return a == given })
		k.round.untried = slices.Concat([]string{given}, others)
	}
	k.handshakeTimeouts++
}

// dialerFor returns how to dial addr. Until there is a session, a given address may lead to any
// cell. But a learned one must lead to the cell that named it, as it may since have passed to another (P13).
func (k *connector) dialerFor(addr string) dialer {
	c := k.dialer
	if c.cellID == 0 && !slices.Contains(k.book.given, addr) {
		c.cellID = k.lastCellID
	}
	return c
}

// noteFailure records whether a failure at a given address is a reason to give up. A minority
// that lead to another cell is none: our own may only be down, and they may have been reused.
// But one is enough if that cell is named as a restoration of ours. Likewise, a minority of
// servers that we cannot trust may only be former members, but one that we trust can refuse us.
func (k *connector) noteFailure(l dialResult, err error) {
	server := givenServer{l.addr, l.server.Addr}
	if _, counted := k.others[l.addr]; !counted && l.server.Others > 0 {
		k.refusal = nil // it may rest on too low a count of the servers, and will come again if not
	}
	if server.resolved.IsValid() || l.server.Others > 0 {
		k.others[l.addr] = l.server.Others
	}
	isOutdated := func(s givenServer, _ bool) bool { return s == server || s.addr == l.addr && !server.resolved.IsValid() }
	maps.DeleteFunc(k.otherCell, isOutdated)
	maps.DeleteFunc(k.untrusted, isOutdated)
	if l.welcome != nil && wire.CheckCell(l.welcome, &pb.Hello{Cell: k.cell, CellId: k.cellID}) != nil {
		k.otherCell[server] = true
	}
	if trust.IsUntrusted(err) {
		k.untrusted[server] = true
	}
	replaced := k.otherCell[server] && (k.isMajority(k.otherCell) || isRestorationOf(l.welcome.Cell, k.cell))
	denied := errors.Is(err, ErrPermission) && (!k.untrusted[server] || k.isMajority(k.untrusted))
	if replaced || denied || l.welcome.GetWentBack() {
		k.refusal = err
	}
}

// isMajority reports whether these are most of the servers that the given addresses stand for.
// A machine with an address in each family counts once.
func (k *connector) isMajority(servers map[givenServer]bool) bool {
	var all, some int
	for _, addr := range k.book.given {
		byFamily := map[bool]int{}
		for s := range servers {
			if s.addr == addr {
				byFamily[s.resolved.Addr().Is4()]++
			}
		}
		all += 1 + k.others[addr]
		some += max(byFamily[true], byFamily[false])
	}
	return 2*some > all
}

// isRestorationOf reports whether a cell is named as the runbook names a later restoration of another, which
// must have been stopped for good: "prod.2" follows "prod" and "prod.1".
func isRestorationOf(cell, old string) bool {
	base, number := splitCellName(cell)
	oldBase, oldNumber := splitCellName(old)
	return base == oldBase && number > oldNumber
}

// splitCellName returns a name without the dot and number at its end, and that number or zero.
func splitCellName(cell string) (string, uint64) {
	dot := strings.LastIndex(cell, ".")
	number, err := strconv.ParseUint(cell[dot+1:], 10, 64)
	if dot < 0 || err != nil {
		return cell, 0
	}
	return cell[:dot], number
}

func (k *connector) backOff(ctx context.Context, secret uint64) {
	if k.rounds > 0 {
		backoff := min(minBackoff<<min(k.rounds-1, 8), maxBackoff)
		clock.Sleep(ctx, backoff/2+rand.N(backoff/2))
	} else if secret != 0 {
		clock.Sleep(ctx, rand.N(reconnectJitter))
	}
}

func (k *connector) learn(l dialResult) {
	// A server that has joined no cell knows only the name and addresses that it was given. Any may be another cell's (P13).
	if l.welcome.CellId != 0 {
		k.lastCell = l.welcome.Cell
		k.lastCellID = l.welcome.CellId
		k.book.learn(l.welcome, l.addr, l.remote)
	}
}

// finalRefusal returns the refusal, once a round has ended with nobody letting us in.
func (k *connector) finalRefusal() error {
	if len(k.round.untried) > 0 {
		return nil
	}
	return k.refusal
}

func (k *connector) succeeded() {
	k.past.refusal.Store(nil)
	k.round = addressQueue{}
	k.patient.drop()
	k.rounds, k.connectTimeouts, k.handshakeTimeouts = 0, 0, 0
}
