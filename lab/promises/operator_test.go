//go:build linux

package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
)

func TestLoadThroughHandovers(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	for i := range 10 {
		c.wantHandoverTo(c.replicas[(i+1)%5])
		if i%3 == 0 {
			l.advance()
		}
	}
	c.command("handover", "nobody").refuses(t)
	dead := c.except(c.master())[0]
	kill(dead)
	c.command("handover", dead.name, "--timeout", "3s").refuses(t)
	l.finish()
}

// wantHandoverTo hands over to a replica, which must then be seen as master. A stall can cost it its office at once,
// so there are a few tries, but only if the master says that it took over from that replica, which was silent or slow.
func (c *cell) wantHandoverTo(r *process) {
	c.t.Helper()
	stalled := regexp.MustCompile(" ago: " + r.name + " (fell silent|resigned because .*slow)")
	for try := 1; ; try++ {
		c.command("handover", r.name).exits(c.t, 0)
		var s bastion.Status
		eventually(c.t, "there is a master", func() bool {
			s = status(c.replicas...)
			return s.Master != ""
		})
		if s.Master == r.name {
			return
		}
		if try == 4 || !stalled.MatchString(s.Succession) {
			c.t.Fatalf("at try %d the master is %s, want %s: %s", try, s.Master, r.name, s.Succession)
		}
	}
}

func TestLoadThroughRollingRestart(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	for _, r := range c.replicas {
		r.terminate()
		equal(t, r.name+"'s exit status", r.cmd.ProcessState.ExitCode(), 0)
		r.start()
		c.settle()
	}
	l.finish()
}

func (c *cell) addReplica(flags ...string) *process {
	c.t.Helper()
	r := c.newProcess("r")
	c.replicas = append(c.replicas, r)
	c.configure(r)
	r.start()
	c.command(append([]string{"--cell", c.name + "@" + addrs(c.replicas...), "member", "add", r.name + "=" + r.addr}, flags...)...).exits(c.t, 0)
	return r
}

// votesInPlaceOf gives a learner a voter's place. It then kills as many others as can be
// spared, so that the cell can take a write only if the newcomer counts.
func (c *cell) votesInPlaceOf(ctx context.Context, newcomer, old *process) {
	c.t.Helper()
	c.command("member", "remove", old.name).exits(c.t, 0)
	c.replicas = c.except(old)
	old.stop()
	c.settle()
	spared := c.except(newcomer)[:len(c.replicas)/2]
	kill(spared...)
	c.replicas = c.except(spared...)
	got(c.dial().Write(ctx, "/newcomer", nil)).ok(c.t)
}

// At the end none is left of the replicas that the clients and the proxy first knew.
func TestLoadThroughReplacementOfEveryReplica(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	c.addProxy()
	l := startLoad(c)
	for i, old := range c.except() {
		switch i {
		case 1:
			kill(old)
		case 3:
			c.command("handover", old.name).exits(t, 0)
		}
		c.addReplica()
		if i == 2 { // a majority will then have been replaced
			c.command("member", "remove", old.name).exits(t, 1)
		}
		c.command("member", "remove", old.name, fmt.Sprint("--images-destroyed=", i >= 2)).exits(t, 0)
		c.replicas = c.except(old)
		l.advance() // while the removed one still runs, and has clients
		old.stop()
		c.settle()
	}
	c.failOver(killed)
	c.settle()
	l.finish()
}

// The newcomer's disk is lost before it has taken the dead member's place, and again afterwards.
func TestDeadMemberIsReplacedThoughTheNewcomerLosesItsDisk(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, three)
	dead := c.except(c.master())[0]
	kill(dead)
	newcomer := c.addReplica()
	c.replicas = c.except(dead)
	loseDisk := func() {
		kill(newcomer)
		must(t, os.RemoveAll(newcomer.data))
		got(c.dial().Write(ctx, "/file", nil)).ok(t)
		newcomer.start()
	}
	loseDisk()
	c.command("member", "remove", dead.name).exits(t, 0)
	c.settle()
	loseDisk()
	c.settle()
	c.command("handover", newcomer.name).exits(t, 0)
}

// The restarts use the command lines of the founding, which name five.
func TestLoadThroughShrinkingAndRestart(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	master := c.master()
	old := []*process{master, c.except(master)[0]}
	if alone := c.command("member", "remove", old[0].name).exits(t, 1); !strings.Contains(alone.stderr, "odd number") {
		t.Fatalf("member remove complained %q", alone.stderr)
	}
	c.command("member", "remove", old[0].name, old[1].name).exits(t, 0)
	c.replicas = c.except(old...)
	for _, r := range old {
		r.stop()
	}
	c.settle()
	reboot(c.replicas...)
	start(c.replicas...)
	c.settle()
	kill(c.master()) // two of three are a majority, and two of five were not
	l.finish()
}

func TestLoadThroughRestartOfThreeThatAreVouchedFor(t *testing.T) {
	parallel(t)
	c := startCell(t, roomy)
	l := startLoad(c)
	reboot(c.replicas...)
	start(c.replicas[:3]...)
	eventually(t, "all three answer", func() bool {
		return status(c.replicas[0]).Cell != "" && status(c.replicas[1]).Cell != "" && status(c.replicas[2]).Cell != ""
	})
	c.command("vouch", "r1", "r2", "r3").exits(t, 0)
	l.finish()
}

// A bit goes bad in the middle of much data, where starting up may not look.
// Then that replica is asked to lead.
func TestHiddenDamageIsNeverServed(t *testing.T) {
	ctx := parallel(t)
	c := startCell(t, roomy)
	client, r := c.dial(), c.except(c.master())[0]
	contents := func(i int) []byte {
		data := make([]byte, 64<<10)
		rand.NewChaCha8([32]byte{byte(i)}).Read(data)
		return data
	}
	for i := range 200 {
		got(client.Write(ctx, fmt.Sprint("/file", i), contents(i))).ok(t)
	}
	for _, corrupt := range []func(){
		func() { must(t, os.RemoveAll(r.data)) }, // so that its data comes as a snapshot
		func() { damages["flipped"](t, r.data, "") },
	} {
		c.settle()
		r.terminate()
		corrupt()
		r.start()
		c.settle()
		eventually(t, r.name+" leads", func() bool { return c.command("handover", r.name).status == 0 })
		for i := range 200 {
			f := read(ctx, client.Fetch, fmt.Sprint("/file", i)).ok(t)
			equal(t, fmt.Sprint("whether file ", i, " is right"), f.Data == string(contents(i)), true)
		}
	}
}
