package dial

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/core/session"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

// A run plays the servers and the session of a scenario. The Python client's test_scenarios.py does the same.
type run struct {
	scenario
	result
	dialer  *Dialer
	rand    *rand.Rand
	servers []string // the proxies, and then the replicas; the address of each has its index

	now, outageEnds clock.Instant
	events          []event
	isPrelude       bool // the session is being opened, before the scenario
	conns           map[ID]*conn
	present         *conn
}

type result struct {
	servedBy             string
	refusal              error
	dialled              []string
	handshakes, mostOpen int
	probes               int
	hadSignOfLife        bool
}

type event struct {
	at clock.Instant
	do func()
}

type conn struct {
	server     string
	fault      map[string]string // its kind is under ""
	isGreeting bool
}

func play(t *testing.T, s scenario, outage time.Duration, seed uint64) result {
	r := &run{scenario: s, rand: rand.New(rand.NewPCG(seed, 1)), conns: map[ID]*conn{}}
	for i := range s.number("proxies", 6) {
		r.servers = append(r.servers, fmt.Sprint("p", i))
	}
	r.servers = append(r.servers, "r0", "r1", "r2", "r3", "r4")
	r.dialer = expect.That(New(r.caller(), seed)).OK(t)
	if when := s.args("when", "lost"); when[0] != "new" {
		r.isPrelude = true
		r.until(r.now.Add(time.Minute))
		r.dialer.Opened(r.now, "cell", 1)
		r.isPrelude = false
		r.result = result{}
		r.begin(when[0], r.addrs(when[1:]...))
	}
	began := r.now
	r.outageEnds = r.now.Add(outage)
	limit := slices.Concat(s.args("served", ""), s.args("unserved", ""), s.args("refused", ""))[0]
	r.until(r.outageEnds.Add(seconds(limit)))
	r.hadSignOfLife = r.dialer.SignOfLifeAt() > began
	return r.result
}

func (r *run) caller() Caller {
	given := r.addrs(r.args("given", "p*")...)
	for _, host := range r.scenario["host"] {
		given = append(given, host[0]+":1")
	}
	if r.has("named") {
		given = r.names(given)
	}
	c := Caller{Cell: strings.Join(given, ","), Zone: strings.Join(r.args("zone", ""), ""), LooksUp: true}
	if r.has("no-spare-sockets") {
		c.MayHaveMore = func(int) bool { return false }
	}
	c.Lease = seconds(r.args("lease", "0")[0])
	if r.has("id") {
		c.Cell = pb.CellID(1) + "@" + c.Cell
	}
	if r.has("sticky") {
		c.Placement = Sticky
	}
	if r.has("pinned") {
		c.Placement = Pinned
	}
	return c
}

func addrOf(index int) string { return "10.0.0.1:" + strconv.Itoa(index+1) }

// names returns the names of the servers at some addresses.
func (r *run) names(addrs []string) (names []string) {
	for i, server := range r.servers {
		if slices.Contains(addrs, addrOf(i)) {
			names = append(names, server+":1")
		}
	}
	return names
}

func (r *run) addrs(patterns ...string) (addrs []string) {
	for i, server := range r.servers {
		if fits(server, patterns) {
			addrs = append(addrs, addrOf(i))
		}
	}
	return addrs
}

func (r *run) begin(event string, addrs []string) {
	from := r.present
	var repeat func(session.Search, time.Duration)
	repeat = func(search session.Search, every time.Duration) {
		if r.present == from {
			r.dialer.Search(search, addrs)
			r.after(every, func() { repeat(search, every) })
		}
	}
	map[string]func(){
		"lost":          func() { r.dialer.Disconnected(r.now) },
		"move":          func() { r.dialer.Move(r.now, &pb.Move{To: addrs[0]}) },
		"drain":         func() { r.dialer.Move(r.now, &pb.Move{To: strings.Join(addrs, ""), Draining: true}) },
		"search-any":    func() { repeat(session.SearchAnyServer, time.Hour) },
		"search-late":   func() { repeat(session.SearchAnyServer, time.Hour); r.dialer.Hurry(r.now) },
		"search-new":    func() { repeat(session.SearchNewConnection, time.Hour) },
		"search-master": func() { repeat(session.SearchMaster, time.Second) },
		"search-few":    func() { repeat(session.SearchFewReplicas, 3*time.Second) },
	}[event]()
}

func (r *run) after(d time.Duration, do func()) { r.events = append(r.events, event{r.now.Add(d), do}) }

// until goes on until the client is served or refused, or else until then.
func (r *run) until(end clock.Instant) {
	for {
		for a, ok := r.dialer.Next(r.now); ok; a, ok = r.dialer.Next(r.now) {
			r.do(a)
		}
		if r.refusal = r.dialer.Refusal(); r.refusal != nil || r.servedBy != "" {
			return
		}
		slices.SortStableFunc(r.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		next := event{r.dialer.Deadline(), func() {}}
		if next.at <= r.now {
			panic("the deadline has passed")
		}
		if len(r.events) > 0 && r.events[0].at <= next.at {
			next, r.events = r.events[0], r.events[1:]
		}
		if next.at > end {
			return
		}
		r.now = next.at
		next.do()
	}
}

func (r *run) do(a Action) {
	c := r.conns[a.Attempt]
	switch a.Verb {
	case LookUp:
		behind := []string{strings.TrimSuffix(a.Addr, ":1")}
		if i := slices.IndexFunc(r.scenario["host"], func(host []string) bool { return host[0] == behind[0] }); i >= 0 {
			behind = r.scenario["host"][i][1:]
		}
		r.after(time.Millisecond, func() { r.dialer.Resolved(r.now, a.Addr, r.addrs(behind...)) })
	case Connect:
		r.connect(a)
	case Probe:
		r.probe(a)
	case Greet:
		r.greet(a, c)
	case Close:
		delete(r.conns, a.Attempt)
	case Use:
		delete(r.conns, a.Attempt)
		r.use(c)
	}
}

func (r *run) faultOf(server string) map[string]string {
	if r.isPrelude {
		return map[string]string{"": map[bool]string{true: "well", false: "refuses"}[fits(server, r.args("at", "p0"))]}
	}
	earlier := len(slices.DeleteFunc(slices.Clone(r.dialled), func(other string) bool { return other != server }))
	for _, line := range r.scenario["fault"] {
		fault, words := map[string]string{}, []string{}
		for _, word := range line {
			if key, value, ok := strings.Cut(word, "="); ok {
				fault[key] = value
			} else {
				words = append(words, word)
			}
		}
		fault[""] = words[len(words)-1]
		if after, _ := strconv.Atoi(fault["after"]); len(r.dialled) < after || r.now < clock.Instant(seconds(fault["from"])) {
			continue
		}
		if first, err := strconv.Atoi(fault["first"]); fits(server, words[:len(words)-1]) && (err != nil || earlier < first) {
			return fault
		}
	}
	return map[string]string{"": "well"}
}

func (r *run) kindOf(c *conn) string {
	if r.now < r.outageEnds {
		return cmp.Or(c.fault["outage"], c.fault[""])
	}
	return c.fault[""]
}

func (r *run) connect(a Action) {
	port, _ := strconv.Atoi(strings.TrimPrefix(a.Addr, "10.0.0.1:"))
	c := &conn{server: r.servers[port-1], fault: r.faultOf(r.servers[port-1])}
	r.conns[a.Attempt] = c
	r.dialled = append(r.dialled, c.server)
	kind := r.kindOf(c)
	r.after(max(seconds(c.fault["connect"]), time.Millisecond), func() {
		if kind == "refuses" {
			r.dialer.Failed(r.now, a.Attempt, errors.New("refused"), false)
		} else if kind != "drops" {
			r.dialer.Connected(r.now, a.Attempt, a.Addr)
		}
	})
}

func (r *run) probe(a Action) {
	port, _ := strconv.Atoi(strings.TrimPrefix(a.Addr, "10.0.0.1:"))
	r.probes++
	fault := r.faultOf(r.servers[port-1])
	if !slices.Contains([]string{"refuses", "drops", "hung", "killed"}, r.kindOf(&conn{fault: fault})) || fault["probe"] == "answered" {
		r.after(2*max(seconds(fault["connect"]), time.Millisecond), func() { r.dialer.Awake(a.Attempt) })
	}
}

func (r *run) greet(a Action, c *conn) {
	c.isGreeting = true
	r.handshakes++
	open := 0
	for _, other := range r.conns {
		if other.isGreeting {
			open++
		}
	}
	r.mostOpen = max(r.mostOpen, open)
	wait, was := max(seconds(c.fault["greet"]), time.Millisecond), r.kindOf(c)
	if was == "hung" || was == "killed" {
		wait += max(r.outageEnds.Sub(r.now), 0)
	}
	r.after(wait, func() {
		switch kind := r.kindOf(c); {
		case kind == "hung":
		case kind == "hangs-up" || was == "killed":
			r.dialer.Failed(r.now, a.Attempt, errors.New("closed"), false)
		case kind == "crowded":
			r.dialer.Failed(r.now, a.Attempt, pb.Errorf(pb.Code_OVERLOADED, "crowded"), false)
		case kind == "untrusted":
			r.dialer.Failed(r.now, a.Attempt, pb.Errorf(pb.Code_PERMISSION, "untrusted"), true)
		default:
			r.dialer.Answered(r.now, a.Attempt, r.welcome(c.server, kind))
		}
	})
}

// welcome names up to six other proxies. With zones, three of them are from the server's own.
func (r *run) welcome(server, kind string) *pb.Welcome {
	w := &pb.Welcome{Cell: "cell", CellId: 1, NoMaster: kind == "no-master"}
	w.Error = map[string]*pb.Error{"full": {Code: pb.Code_OVERLOADED}, "forbids": {Code: pb.Code_PERMISSION}}[kind]
	if kind == "foreign" { // and it does not check the hello
		w.CellId = 2
	}
	if kind == "restored" {
		return &pb.Welcome{Cell: "cell.1", CellId: 1 << 40, Ancestors: []uint64{1, 2}}
	}
	for _, addr := range r.addrs("r*") {
		w.Replicas = append(w.Replicas, &pb.Address{Addr: addr})
	}
	if r.has("hidden") {
		return w
	}
	if r.has("named") {
		elsewhere := r.addrs(r.args("named", "")...)
		w.LiveProxies = r.names(r.addrs("p*"))
		w.NamedProxyIps = slices.DeleteFunc(r.addrs("p*"), func(addr string) bool { return slices.Contains(elsewhere, addr) })
		return w
	}
	self, zoneOf := slices.Index(r.servers, server), func(int) string { return "" }
	room := map[bool]int{true: 6}
	if r.has("zones") {
		zoneOf = func(i int) string { return "abc"[i%3:][:1] }
		room = map[bool]int{true: 3, false: 3}
	}
	if w.LiveProxies = r.addrs("p*"); self < len(w.LiveProxies) {
		w.Addr = addrOf(self)
		w.Zone = zoneOf(self)
	}
	for _, i := range r.rand.Perm(len(w.LiveProxies)) {
		if isNear := zoneOf(i) == w.Zone; i != self && room[isNear] > 0 {
			room[isNear]--
			w.Proxies = append(w.Proxies, addrOf(i))
			w.ProxyZones = append(w.ProxyZones, zoneOf(i))
		}
	}
	return r.withoutLost(w)
}

// withoutLost has the cell say which servers it does not hear.
func (r *run) withoutLost(w *pb.Welcome) *pb.Welcome {
	for _, addr := range r.addrs(r.args("lost", "")...) {
		if slices.Contains(w.LiveProxies, addr) {
			w.FormerProxies = append(w.FormerProxies, addr)
		} else {
			w.SilentReplicas = append(w.SilentReplicas, addr)
		}
	}
	w.ReachedReplicas = r.addrs(r.args("reached", "")...)
	isFormer := func(addr string) bool { return slices.Contains(w.FormerProxies, addr) }
	w.LiveProxies = slices.DeleteFunc(w.LiveProxies, isFormer)
	w.Proxies = slices.DeleteFunc(w.Proxies, isFormer)
	return w
}

// use leaves a server that is of no use as a session does: soon if it has yet to open, and otherwise after some seconds.
func (r *run) use(c *conn) {
	r.present = c
	if fault := r.faultOf(c.server); fault["from"] != "" {
		c.fault = fault
	}
	if kind := r.kindOf(c); kind == "well" || kind == "restored" || r.has("unserved") {
		r.servedBy = c.server
		return
	}
	stay := 2 * time.Second
	if r.args("when", "lost")[0] == "new" && c.fault["from"] == "" {
		stay = 130 * time.Millisecond
	}
	r.after(stay, func() {
		if r.present == c && r.kindOf(c) == "well" {
			r.servedBy = c.server
		} else if r.present == c {
			r.dialer.Disconnected(r.now)
		}
	})
}
