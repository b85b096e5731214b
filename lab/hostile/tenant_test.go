package hostile

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/ops/devcell"
)

// ordersVariable makes the test program the hostile tenant, and holds its orders as JSON.
const ordersVariable = "BASTION_TEST_HOSTILE"

// orders say whom the hostile tenant attacks, and how hard.
type orders struct {
	Caller    caller
	Cell      devcell.Manifest
	Claims    int // that each of 32 sessions takes on one lock
	Interests int // that one session has
}

// A tenant is the hostile process, as the test sees it. It answers each command with a line of JSON.
type tenant struct {
	cmd *exec.Cmd
	in  io.Writer
	out *json.Decoder
}

func (c *cell) spawn(o orders) *tenant {
	o.Caller, o.Cell = c.caller("mallory"), c.Manifest
	cmd := exec.Command(os.Args[0])
	cmd.Env = []string{ordersVariable + "=" + string(must(json.Marshal(o))), "GOMAXPROCS=4"}
	cmd.Stderr = os.Stderr
	h := &tenant{cmd: cmd, in: must(cmd.StdinPipe()), out: json.NewDecoder(must(cmd.StdoutPipe()))}
	check(cmd.Start())
	c.t.Cleanup(h.kill)
	return h
}

func (h *tenant) kill() {
	h.cmd.Process.Kill()
	h.cmd.Wait()
}

// A result is the answer to a command.
type result struct {
	Error    string
	Sessions []uint64         // that it built with, and has not closed
	Volleys  map[string]int64 // that each flood has sent
}

// do has the tenant obey a command, unless ctx ends first.
func (h *tenant) do(ctx context.Context, command string) (r result) {
	defer context.AfterFunc(ctx, func() { h.cmd.Process.Kill() })()
	fmt.Fprintln(h.in, command)
	if err := h.out.Decode(&r); err != nil {
		r.Error = fmt.Sprintf("it ended during %q: %v", command, err)
	}
	return r
}

// An attacker is the hostile process, as it sees itself.
type attacker struct {
	orders
	sessions   []*bastion.Client
	volleys    map[string]*atomic.Int64
	stopFloods func() // returns when they have stopped
}

// runAttacker ends when its input does.
func runAttacker(text string) {
	a := &attacker{volleys: map[string]*atomic.Int64{}}
	check(json.Unmarshal([]byte(text), &a.orders))
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		r := result{Volleys: map[string]int64{}}
		if err := a.runCommand(in.Text()); err != nil {
			r.Error = err.Error()
		}
		for _, s := range a.sessions {
			r.Sessions = append(r.Sessions, s.ID())
		}
		for name, n := range a.volleys {
			r.Volleys[name] = n.Load()
		}
		check(json.NewEncoder(os.Stdout).Encode(r))
	}
}

func (a *attacker) runCommand(command string) error {
	switch words := strings.Fields(command); words[0] {
	case "prepare":
		return a.prepare()
	case "build":
		return a.build()
	case "fill":
		return a.fillCap()
	case "close":
		return a.closeSome()
	case "flood":
		a.startFloods(words[1], must(time.ParseDuration(words[2])))
	case "rest":
		a.stopFloods()
	}
	return nil
}

// startFloods starts the one that is named, or "all", at every server. Each pauses between its volleys.
func (a *attacker) startFloods(only string, pause time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	a.stopFloods = func() {
		cancel()
		all.Wait()
	}
	for _, f := range floods {
		if only != "all" && only != f.name {
			continue
		}
		sent := new(atomic.Int64)
		a.volleys[f.name] = sent
		next := func() bool {
			sent.Add(1)
			return clock.Sleep(ctx, pause)
		}
		for _, server := range a.Cell.Processes {
			all.Go(func() {
				for clock.Sleep(ctx, max(pause, 10*time.Millisecond)) {
					attempt, hangUp := context.WithCancel(ctx)
					f.run(attempt, target{a.Caller, server, a.Cell.URL(server), next})
					hangUp()
				}
			})
		}
	}
}
