//go:build linux

package promises

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/promises/witness"
)

// The witnesses are meant for separate machines. Here two share one, and one of them is cut off as the master dies.
func TestLoadOfWitnesses(t *testing.T) {
	ctx := parallel(t)
	c, g := startCell(t, setup{lease: roomy.lease, grace: roomy.grace, size: 3}), newGate(t)
	keeper := got(net.ListenPacket("udp", "127.0.0.1:0")).ok(t)
	defer keeper.Close()
	go witness.KeepTime(keeper)
	config := witness.Config{
		Cell: addrs(c.replicas...), Clock: got(witness.DialClock(ctx, keeper.LocalAddr().String())).ok(t),
		Of: 2, SessionLease: c.lease, CacheLease: cacheLease, Rest: 10 * time.Millisecond, Settle: 5 * time.Second,
	}
	working, stop := context.WithCancel(ctx)
	defer stop()
	var records []<-chan answer[[]witness.Event]
	for i, options := range [][]bastion.Option{nil, {g.option()}} {
		config := config
		config.Index, config.Options = i, options
		records = append(records, later(func() ([]witness.Event, error) {
			var record bytes.Buffer
			if err := witness.Record(working, config, &record); err != nil {
				return nil, err
			}
			return witness.Load(&record)
		}))
	}
	time.Sleep(2 * time.Second)
	g.shut()
	c.failOver(killed)
	time.Sleep(2 * cacheLease)
	g.open()
	c.settle()
	time.Sleep(2 * time.Second)
	stop()

	var events []witness.Event
	for _, record := range records {
		events = append(events, (<-record).ok(t)...)
	}
	for _, r := range c.replicas[:2] {
		c.command("handover", r.name).exits(t, 0)
		var record bytes.Buffer
		must(t, witness.Audit(ctx, config, &record))
		events = append(events, got(witness.Load(&record)).ok(t)...)
	}
	// A slow machine may leave a rule untested, but cannot break one.
	rules, report := witness.Judge(events, []int{0, 1}), new(strings.Builder)
	witness.Report(report, events, rules)
	t.Log("\n", report)
	for _, r := range rules {
		equal(t, r.Promise+": the number of times that it is untrue that "+r.Text, r.Broken, 0)
	}
}
