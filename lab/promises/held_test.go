//go:build linux

package promises

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallowmere/bastion"
)

// heldLease is a cache lease that outlasts two failovers.
const heldLease = 3 * time.Second

// A heldFile has one cacher, which keeps falling silent and waking.
type heldFile struct {
	path string
	mu   sync.Mutex
	seen uint64 // the highest generation that anybody else has been told of
}

func (f *heldFile) saw(generation uint64) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seen = max(f.seen, generation)
	return f.seen
}

// notStale makes a read, which returns 0 if it has no answer.
func (f *heldFile) notStale(read func() uint64) error {
	floor := f.saw(0)
	if generation := read(); generation != 0 && generation < floor {
		return fmt.Errorf("P4: the cacher of %s read generation %d after another had seen %d", f.path, generation, floor)
	}
	return nil
}

// Writes wait for cachers that are cut off or frozen, while masters fall singly and
// in pairs. A cacher may wake at any moment, cache again, and fall silent again.
func TestLoadOfWritesHeldAcrossFailovers(t *testing.T) {
	ctx, stop := context.WithCancel(parallel(t))
	c := startCell(t, setup{lease: waitLimit, cache: heldLease, grace: roomy.grace})
	l := &load{t: t, cell: c, doors: c.replicas, ctx: ctx}
	defer func() {
		l.stopping.Store(true)
		stop()
		l.running.Wait()
	}()
	var failovers atomic.Int64
	var spanned [3]atomic.Int64 // how many writes waited through no failover, one, and more
	for i := range 20 {
		f := &heldFile{path: fmt.Sprint("/held", i)}
		l.writeHeld(f, func(write func()) {
			before := failovers.Load()
			write()
			spanned[min(failovers.Load()-before, 2)].Add(1)
		})
		if i < 4 {
			l.freezeCacher(f)
		} else {
			l.cutOffCacher(f)
		}
	}
	for round := 0; (round < 4 || spanned[1].Load() == 0 || spanned[2].Load() == 0) && !t.Failed(); round++ {
		must(t, ctx.Err())
		time.Sleep(heldLease/3 + rand.N(heldLease/3))
		how, lost := []loss{killed, paused}[round/2%2], []*process{}
		for range 1 + round%2 {
			lost = append(lost, c.master(lost...))
			how.begin(c, lost[len(lost)-1])
			c.master(lost...)
			failovers.Add(1)
		}
		for _, r := range lost {
			how.end(c, r)
		}
		c.settle()
	}
	l.advance()
	t.Logf("%d writes waited through one failover, and %d through two", spanned[1].Load(), spanned[2].Load())
}

// writeHeld keeps writing the file, and looking for the first sign of each write.
// Some writers time out, and leave a wait behind them that no change follows.
func (l *load) writeHeld(f *heldFile, count func(write func())) {
	writer, onlooker := l.dial(), l.dial()
	l.repeat("writer", time.Second, func(ctx context.Context) (err error) {
		if rand.N(4) == 0 {
			quitter, err := bastion.Dial(ctx, addrs(l.doors...))
			if err != nil {
				return err
			}
			defer time.AfterFunc(rand.N(heldLease), func() { abandon(quitter) }).Stop()
			defer abandon(quitter)
			generation, _ := quitter.Write(ctx, f.path, nil) // 0 if it gave up
			f.saw(generation)
			return nil
		}
		count(func() {
			var generation uint64
			generation, err = writer.Write(ctx, f.path, nil)
			f.saw(generation)
		})
		return err
	})
	l.repeat("onlooker", 60*time.Millisecond, func(ctx context.Context) error {
		f.saw(read(ctx, onlooker.Fetch, f.path).value.Generation)
		return nil
	})
}

func (l *load) cutOffCacher(f *heldFile) {
	g := newGate(l.t)
	cacher := l.dial(g.option())
	l.repeat("gatekeeper", 500*time.Millisecond, func(context.Context) error {
		how := rand.N(4)
		g.deaf.Store(how != 0)
		g.mute.Store(how != 1)
		time.Sleep(rand.N(heldLease * 3 / 2))
		if how == 2 {
			g.cut()
		}
		g.open()
		return nil
	})
	l.repeat("cut-off cacher", 20*time.Millisecond, func(ctx context.Context) error {
		return f.notStale(func() uint64 { return quickGeneration(ctx, cacher, f.path) })
	})
}

// quickGeneration returns the file's generation, or 0 if that is not to be had at once.
func quickGeneration(ctx context.Context, c *bastion.Client, path string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	f, _ := c.Read(ctx, path)
	return f.Generation
}

// cacherOf is the variable that makes this test program a cacher, for another to freeze.
const cacherOf = "BASTION_PROMISES_CACHER_OF"

// answerFromCache prints the generation of each path that it is given.
func answerFromCache(cell string) error {
	c, err := bastion.Dial(context.Background(), cell)
	if err != nil {
		return err
	}
	for paths := bufio.NewScanner(os.Stdin); paths.Scan(); {
		fmt.Println(quickGeneration(context.Background(), c, paths.Text()))
	}
	return c.Close()
}

// freezeCacher has a question waiting for the cacher when it wakes, so that the
// read races with everything else that it has missed.
func (l *load) freezeCacher(f *heldFile) {
	cmd := exec.CommandContext(l.ctx, got(os.Executable()).ok(l.t))
	cmd.Env = append(os.Environ(), cacherOf+"="+addrs(l.doors...))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	questions, answers := got(cmd.StdinPipe()).ok(l.t), bufio.NewReader(got(cmd.StdoutPipe()).ok(l.t))
	must(l.t, cmd.Start())
	l.t.Cleanup(func() { cmd.Wait() })
	l.repeat("frozen cacher", time.Millisecond, func(context.Context) (err error) {
		ask := func() (generation uint64) {
			fmt.Fprintln(questions, f.path)
			cmd.Process.Signal(syscall.SIGCONT)
			_, err = fmt.Fscanln(answers, &generation)
			return generation
		}
		cmd.Process.Signal(syscall.SIGSTOP)
		time.Sleep(rand.N(heldLease * 3 / 2))
		for range 1 + rand.N(50) {
			if stale := f.notStale(ask); stale != nil {
				return stale
			}
			time.Sleep(5 * time.Millisecond)
		}
		return err
	})
}
