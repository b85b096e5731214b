package history_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/ops/admin"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// acts returns the details of the administrators' events that have some text.
func (c *cell) acts(text string) (details []string) {
	for _, r := range c.records(c.root, "/") {
		if r.Kind == bastion.RecordAdmin && strings.Contains(r.Detail, text) {
			details = append(details, r.Detail)
		}
	}
	return details
}

// The replica dies as soon as it has done the act, and before it can log that.
func TestAnActIsInTheHistoryThoughItsReplicaDiesAtOnce(t *testing.T) {
	dying := &lastWords{said: make(chan struct{}), died: make(chan struct{})}
	c := startCell(t, 3, replica.Config{})
	for i := range c.Replicas {
		c.Configs[i].Logger = slog.New(dying)
		is(t, c.Replicas[i].Close(), nil)
		is(t, c.Restart(i), nil)
	}
	_, err := c.AwaitHealthy()
	is(t, err, nil)
	defer close(dying.died)
	bob := c.as("bob")
	ctx, cancel := context.WithCancel(c.ctx)
	var evicting sync.WaitGroup
	defer evicting.Wait()
	defer cancel()
	evicting.Go(func() { _ = admin.Cell{Addrs: c.Addrs()}.Evict(ctx, bob.ID()) }) // it gets no answer
	select {
	case <-dying.said:
	case <-ctx.Done():
		t.Fatal("the session was never evicted")
	}
	if got, want := c.acts("evict"), []string{fmt.Sprint("asked to evict session ", bob.ID())}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// lastWords is a log in which a request that has been carried out goes no further.
type lastWords struct {
	once       sync.Once
	said, died chan struct{}
}

func (l *lastWords) Enabled(context.Context, slog.Level) bool { return true }
func (l *lastWords) WithAttrs([]slog.Attr) slog.Handler       { return l }
func (l *lastWords) WithGroup(string) slog.Handler            { return l }

func (l *lastWords) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "done for an operator" {
		l.once.Do(func() { close(l.said) })
		<-l.died
	}
	return nil
}

func TestAnActWhileThereIsNoMasterOutlastsARestart(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	status, err := c.AwaitHealthy()
	is(t, err, nil)
	is(t, c.Replicas[1].Abort(), nil)
	is(t, c.Replicas[2].Abort(), nil)
	nc, _, err := wire.Dial(c.ctx, wire.DialerFrom(nil), c.Replicas[0].Addr(), &pb.Hello{Role: pb.Hello_ADMIN, Cell: status.Cell})
	is(t, err, nil)
	defer nc.Close()
	reply := &pb.AdminReply{}
	is(t, wire.WriteMessage(nc, &pb.AdminRequest{VouchEmpty: true}), nil)
	is(t, wire.ReadMessage(nc, reply), nil)
	is(t, reply.Error.Err(), nil)
	is(t, c.Replicas[0].Abort(), nil)
	for i := range c.Replicas {
		is(t, c.Restart(i), nil)
	}
	c.until("the vouch is logged", func() bool { return len(c.acts("vouch")) == 2 })
}

func TestKnownIssueAnActWhileThereIsNoMasterIsLostWithItsDisk(t *testing.T) {
	c := startCell(t, 3, replica.Config{})
	status, err := c.AwaitHealthy()
	is(t, err, nil)
	is(t, c.Replicas[1].Abort(), nil)
	is(t, c.Replicas[2].Abort(), nil)
	nc, _, err := wire.Dial(c.ctx, wire.DialerFrom(nil), c.Replicas[0].Addr(), &pb.Hello{Role: pb.Hello_ADMIN, Cell: status.Cell})
	is(t, err, nil)
	defer nc.Close()
	reply := &pb.AdminReply{}
	is(t, wire.WriteMessage(nc, &pb.AdminRequest{VouchEmpty: true}), nil)
	is(t, wire.ReadMessage(nc, reply), nil)
	is(t, reply.Error.Err(), nil)
	is(t, c.Replicas[0].Abort(), nil) // for good
	is(t, c.Restart(1), nil)
	is(t, c.Restart(2), nil)
	c.do(write("/later", "v"))
	knownbug.Expect(t, func() error {
		if len(c.acts("vouch")) == 0 {
			return errors.New("the vouch is not in the history")
		}
		return nil
	})
}
