//go:build linux

package promises

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// Each cell has a loopback subnet to itself and each process an address in it,
// so no other test can take a port while its owner is down.
const (
	memberPort = ":27401"
	hiddenPort = ":27402" // where a replica really listens, behind a network that can be cut
	httpPort   = ":27403"
)

// A setup says what kind of cell a test needs.
type setup struct {
	lease, grace time.Duration
	cache        time.Duration // 0 means cacheLease
	size         int           // 0 means five
	badDisks     string        // it is founded with that many, unless this is empty
	requireProof bool          // it is founded so, and then needs a vouch to start
	cuttable     bool          // whether cell.net stands between the replicas
	tls          bool          // whether everybody has a certificate
	spills       bool          // whether replicas have next to no memory for contents
	longLeases   bool          // whether it runs longLeaseProgram
	roams        bool          // whether clients may be moved between proxies
	untuned      bool          // whether replicas are given no timeout or lease, so that the above only describe the defaults
}

func (s setup) program() string {
	if s.longLeases {
		return longLeaseProgram
	}
	return program
}

const cacheLease = time.Second

var (
	// roomy is for tests in which no session should end, however busy the machine.
	roomy = setup{lease: 10 * time.Second, grace: 2 * time.Minute}
	// cuttable is roomy, with a network that can be partitioned.
	cuttable = setup{lease: roomy.lease, grace: roomy.grace, cuttable: true}
	// asShipped has the default timeouts and leases, certificates, and a network that can be cut.
	asShipped = setup{lease: 12 * time.Second, cache: 4 * time.Second, grace: 45 * time.Second, untuned: true, tls: true, cuttable: true}
	// brief is for tests that wait for sessions to end.
	brief = setup{lease: 5 * time.Second, grace: 12 * time.Second}
)

type cell struct {
	setup
	t                 *testing.T
	name, subnet, dir string
	hosts             int
	replicas, proxies []*process
	net               network
	admin             []bastion.Option // what makes a client an administrator, whom no proxy carries in TLS
	user              []bastion.Option // what makes a client an ordinary one, which may do anything outside /acl
}

// startCell founds a cell, and waits until all have joined.
func startCell(t *testing.T, s setup) *cell {
	t.Helper()
	if s.longLeases && longLeaseProgram == "" {
		t.Skip("this test needs a build without the bound on leases, which cannot be made from BASTION_BIN")
	}
	c := planCell(t, s)
	c.found()
	return c
}

func (c *cell) found() {
	c.t.Helper()
	for _, r := range c.replicas {
		args := append([]string{"init"}, c.identity(r)...)
		if c.badDisks != "" {
			args = append(args, "--bad-disks", c.badDisks)
		}
		if c.requireProof {
			args = append(args, "--require-proof")
		}
		commandOf(c.t, cmp.Or(r.program, program), args...).exits(c.t, 0)
	}
	start(c.replicas...)
	if c.requireProof {
		c.vouchForAll()
	}
	c.settle()
	if c.tls {
		c.command("acl", "set", "/", "--read", "*", "--write", "*", "--change", "*").exits(c.t, 0)
	}
}

// vouchForAll waits until a cell that requires proof asks for a vouch, and gives it.
func (c *cell) vouchForAll() {
	c.t.Helper()
	c.showsInStatus("--require-proof", "bastion vouch")
	for _, r := range c.replicas {
		eventually(c.t, r.name+" is vouched for", func() bool { return c.command("vouch", r.name).status == 0 })
	}
}

// planCell lays out the replicas, but neither formats nor starts them.
func planCell(t *testing.T, s setup) *cell {
	c := &cell{setup: s, t: t, dir: t.TempDir(), subnet: claimSubnet(t)}
	c.name = "cell-" + strings.ReplaceAll(c.subnet, ".", "-")
	for range cmp.Or(s.size, 5) {
		c.replicas = append(c.replicas, c.newProcess("r"))
	}
	if s.tls {
		c.certify()
	}
	for _, r := range c.replicas {
		c.configure(r)
	}
	return c
}

func claimSubnet(t *testing.T) string {
	var err error
	for range 100 {
		subnet := fmt.Sprintf("127.%d.%d", 128+rand.N(127), rand.N(256))
		var claim net.Listener
		if claim, err = net.Listen("tcp", subnet+".254"+memberPort); err == nil {
			t.Cleanup(func() { claim.Close() })
			return subnet
		}
	}
	t.Fatalf("no loopback subnet is free: %v", err)
	return ""
}

func (c *cell) newProcess(prefix string) *process {
	c.hosts++
	name, host := fmt.Sprint(prefix, c.hosts), fmt.Sprint(c.subnet, ".", c.hosts)
	p := &process{
		t: c.t, cell: c, name: name, host: host, addr: host + memberPort, http: host + httpPort,
		data: filepath.Join(c.dir, name), log: filepath.Join(c.dir, name+".log"),
	}
	c.t.Cleanup(p.finish)
	return p
}

// identity returns the flags that init, restore and serve have in common.
func (c *cell) identity(r *process) []string {
	return []string{"--cell-name", c.name, "--name", r.name, "--members", c.members(), "--data", r.data}
}

func (c *cell) members() string {
	var members []string
	for _, m := range c.replicas {
		members = append(members, m.name+"="+m.addr)
	}
	return strings.Join(members, ",")
}

func (c *cell) configure(r *process) {
	r.args = slices.Concat([]string{"serve"}, c.identity(r), []string{"--http", r.http}, c.certsFlag(r.name))
	if !c.untuned {
		r.args = append(r.args, "--election-timeout", "500ms", "--cache-lease", cmp.Or(c.cache, cacheLease).String(),
			"--session-lease", c.lease.String(), "--grace", c.grace.String())
	}
	if c.spills {
		r.args = append(r.args, "--contents-cache", "1")
	}
	if c.cuttable {
		r.args = append(r.args, "--listen", r.host+hiddenPort)
		c.net.attach(c.t, r)
	}
}

func (c *cell) addProxy(flags ...string) *process {
	p := c.launchProxy(flags...)
	eventually(c.t, p.name+" answers", func() bool { return status(p).Cell != "" })
	return p
}

// launchProxy is addProxy without the wait.
func (c *cell) launchProxy(flags ...string) *process {
	p := c.newProcess("p")
	p.program = c.replicas[0].program
	if c.tls {
		c.issue(p.name, "--role", "proxy", "--host", p.host)
	}
	p.args = slices.Concat([]string{"proxy", "--cell", addrs(c.replicas...), "--listen", p.addr, "--http", p.http}, c.certsFlag(p.name), flags)
	p.start()
	c.proxies = append(c.proxies, p)
	return p
}

func addrs(ps ...*process) string {
	var list []string
	for _, p := range ps {
		list = append(list, p.addr)
	}
	return strings.Join(list, ",")
}

// except returns the replicas other than those given.
func (c *cell) except(not ...*process) []*process {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *process) bool { return slices.Contains(not, r) })
}

// status returns the zero Status if none of the replicas answers promptly.
func status(among ...*process) bastion.Status {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	s, _ := bastion.FetchStatus(ctx, addrs(among...), among[0].cell.user...)
	return s
}

// master waits until a replica other than those given is the master.
func (c *cell) master(not ...*process) *process {
	c.t.Helper()
	among, i := c.except(not...), -1
	eventually(c.t, "there is a master", func() bool {
		name := status(among...).Master
		i = slices.IndexFunc(among, func(r *process) bool { return r.name == name })
		return i >= 0
	})
	return among[i]
}

// settle waits until every replica is a full member, and has applied all that
// any had when it was called.
func (c *cell) settle() {
	c.t.Helper()
	var mark uint64
	eventually(c.t, "every replica has caught up", func() bool {
		s, good := status(c.replicas...), 0
		for _, r := range s.Replicas {
			if mark == 0 && r.State == "master" {
				mark = r.Applied
			}
			if mark > 0 && r.Applied >= mark && (r.State == "master" || r.State == "follower") {
				good++
			}
		}
		return s.Master != "" && good == len(c.replicas) && good == len(s.Replicas)
	})
}

// aimed keeps a client on the process that a test chose for it.
var aimed = bastion.WithPlacement(bastion.Sticky)

// dial opens a session through any replica. It ends with the test, as a crash.
func (c *cell) dial(opts ...bastion.Option) *bastion.Client {
	c.t.Helper()
	return c.dialAt(addrs(c.replicas...), opts...)
}

// dialAt opens a session that, unless it roams, stays at the given addresses for as long as they serve.
func (c *cell) dialAt(addr string, opts ...bastion.Option) *bastion.Client {
	c.t.Helper()
	client := got(bastion.Dial(within(c.t, waitLimit), addr, c.options(opts...)...)).ok(c.t)
	c.t.Cleanup(func() { abandon(client) })
	return client
}

// options returns what the setup asks of every client, and then opts, which override it.
func (c *cell) options(opts ...bastion.Option) []bastion.Option {
	placement := aimed
	if c.roams {
		placement = roaming
	}
	return slices.Concat([]bastion.Option{placement}, c.user, opts)
}

// abandon stops a client without a word to the cell, as if it had crashed.
func abandon(client *bastion.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = client.Shutdown(ctx) // fails by design
}

func (c *cell) command(args ...string) outcome {
	c.t.Helper()
	return command(c.t, slices.Concat([]string{"--cell", addrs(c.replicas...)}, c.certsFlag("admin"), args)...)
}

// A loss is a way to lose the master, and to get it back.
type loss struct {
	name       string
	begin, end func(*cell, *process)
}

var (
	killed = loss{"killed", func(_ *cell, p *process) { kill(p) }, func(_ *cell, p *process) { p.start() }}
	paused = loss{"paused", func(_ *cell, p *process) { p.pause() }, func(_ *cell, p *process) { p.resume() }}
	// An isolated master hears no replica, but its clients can still reach it.
	isolated = loss{"isolated", func(c *cell, p *process) { c.net.isolate(p) }, func(c *cell, _ *process) { c.net.heal() }}
)

// eachLoss runs a test once for each way to lose the master.
func eachLoss(t *testing.T, s setup, test func(context.Context, *testing.T, *cell, loss)) {
	t.Parallel()
	for _, l := range []loss{killed, paused, isolated} {
		t.Run(l.name, func(t *testing.T) {
			ctx, s := parallel(t), s
			s.cuttable = l.name == isolated.name
			test(ctx, t, startCell(t, s), l)
		})
	}
}

// restart kills every replica at once, and starts them again.
func (c *cell) restart() {
	kill(c.replicas...)
	start(c.replicas...)
}

// failOver loses the master, and brings it back once another has taken its place.
func (c *cell) failOver(l loss) {
	c.t.Helper()
	old := c.master()
	l.begin(c, old)
	c.master(old)
	l.end(c, old)
}
