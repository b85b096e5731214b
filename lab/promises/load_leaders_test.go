//go:build linux

package promises

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/election"
	"github.com/tallowmere/bastion/fence"
)

// candidateOf is the environment variable that makes the test program a candidate in the cell that it names.
const candidateOf = "BASTION_TEST_CANDIDATE_OF"

// A turn is one pass of a leader through its work. Its times are those of machineTime.
type turn struct {
	holder
	Began    time.Duration // the leader's function was running then
	Live     time.Duration // its context was live at some later moment; 0 if it had ended
	Since    uint64        // of the leader that election.Current returned while the context was live, if any
	Address  string        // of the same leader
	Revision uint64        // of a write guarded by the sequencer, if that was acknowledged
	Refused  bool          // whether the fenced server refused the turn's request
}

// An observation is what election.Current told an onlooker, in a call that began at the given time.
type observation struct {
	began time.Duration
	election.Leader
}

// machineTime reads a clock that all processes of the machine share.
func machineTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it fails only for an unknown clock
	return time.Duration(now.Nano())
}

// runCandidate is a candidate's whole life. It resigns now and then, and stands again.
func runCandidate(cell, dir, index, server string) error {
	rival, err := strconv.Atoi(index)
	if err != nil {
		return err
	}
	client, err := bastion.Dial(context.Background(), cell)
	if err != nil {
		return err
	}
	defer client.Close()
	return election.Lead(context.Background(), client, dir, index, func(ctx context.Context, s bastion.Sequencer) error {
		for rand.N(30) > 0 && ctx.Err() == nil {
			if err := json.NewEncoder(os.Stdout).Encode(takeTurn(ctx, dir, rival, s, server)); err != nil {
				return err
			}
		}
		return nil
	})
}

// takeTurn rests before it looks at its context and before it acts, so that a freeze may come at either point.
func takeTurn(ctx context.Context, dir string, rival int, s bastion.Sequencer, server string) turn {
	t, client := turn{holder: holder{rival, s.Number}, Began: machineTime()}, election.Client(ctx)
	leader, _ := election.Current(ctx, client, dir) // zero if it fails
	time.Sleep(20 * time.Millisecond)
	if now := machineTime(); ctx.Err() == nil {
		t.Live, t.Since, t.Address = now, leader.Since, leader.Address
	}
	time.Sleep(20 * time.Millisecond)
	request, _ := http.NewRequest(http.MethodPut, server, nil)
	fence.Attach(request, s)
	if response, err := http.DefaultClient.Do(request); err == nil {
		t.Refused = response.StatusCode != http.StatusOK
		response.Body.Close()
	}
	careless, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond)
	defer cancel()
	t.Revision, _ = client.Write(careless, dir+"-guarded", nil, bastion.IfHeld(s)) // 0 if it fails
	return t
}

// electLeaders tests election.Lead, election.Current and a fenced server.
func (l *load) electLeaders(cell, dir string) *rivals {
	var turns []turn
	var admitted record[holder]
	guard := got(fence.Durable(dir, l.t.TempDir(), nil)).ok(l.t)
	server := httptest.NewServer(guard.Handler(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		s, _ := bastion.ParseSequencer(r.Header.Get(fence.Header)) // the guard has parsed it
		admitted.add(holder{Number: s.Number})
	})))
	l.t.Cleanup(server.Close)
	command := func(rival int) *exec.Cmd {
		cmd := exec.Command(os.Args[0], dir, fmt.Sprint(rival), server.URL)
		cmd.Env, cmd.Stderr = append(os.Environ(), candidateOf+"="+cell), os.Stderr
		return cmd
	}
	r := l.startRivals(command, func(line string) (holder, error) {
		var t turn
		err := json.Unmarshal([]byte(line), &t)
		turns = append(turns, t)
		return t.holder, err
	})
	var seen []observation
	l.running.Go(func() { seen = l.observeLeaders(cell, dir) })
	l.judge("P2 to P4 for leaders", func(_ context.Context, t *testing.T, _ *bastion.Client) {
		exits, late := r.exitCounts(), slices.DeleteFunc(slices.Clone(turns), func(t turn) bool { return !t.Refused })
		t.Logf("%d turns, %d observations, %d takeovers from a frozen leader, %d late requests refused, exit statuses %v",
			len(turns), len(seen), r.takeovers.Load(), len(late), exits)
		must(t, errors.Join(twoLeaders(turns), unfencedWrite(turns), staleLeader(turns, seen), goesBack(admitted.entries)))
		equal(t, "the number of times that Lead failed", exits[1]+exits[2], 0)
	})
	return r
}

func (l *load) observeLeaders(cell, dir string) (seen []observation) {
	for !l.stopping.Load() {
		client, err := bastion.Dial(l.ctx, cell)
		if err != nil {
			l.t.Log("the onlooker cannot dial:", err)
			return seen
		}
		for ; !l.stopping.Load() && client.Err() == nil; time.Sleep(10 * time.Millisecond) {
			began := machineTime()
			if leader, err := election.Current(l.ctx, client, dir); err == nil {
				seen = append(seen, observation{began, leader})
			}
		}
		abandon(client)
	}
	return seen
}

// twoLeaders finds a leader whose context was live after its successor had begun, or who saw another lead.
func twoLeaders(turns []turn) error {
	turns = slices.SortedFunc(slices.Values(turns), func(a, b turn) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(b.Began, a.Began))
	})
	successor := turn{Began: math.MaxInt64} // the earliest turn of a higher number
	for i, t := range turns {
		if i > 0 && turns[i-1].Number != t.Number && turns[i-1].Began < successor.Began {
			successor = turns[i-1]
		}
		if t.Live > successor.Began {
			return fmt.Errorf("P2: %+v led after %+v had begun", t, successor)
		}
		if t.Since != 0 && t.Address != fmt.Sprint(t.Rival) {
			return fmt.Errorf("P2: %+v saw another lead", t)
		}
	}
	return nil
}

// unfencedWrite finds a guarded write that took effect after one of a later leader.
func unfencedWrite(turns []turn) error {
	var writers []holder
	for _, t := range slices.SortedFunc(slices.Values(turns), func(a, b turn) int { return cmp.Compare(a.Revision, b.Revision) }) {
		if t.Revision != 0 {
			writers = append(writers, t.holder)
		}
	}
	if err := goesBack(writers); err != nil {
		return fmt.Errorf("P3: in the order of revisions, %w", err)
	}
	return nil
}

// staleLeader finds an onlooker who was told of a leader after its successor had begun. Observations are in order.
func staleLeader(turns []turn, seen []observation) error {
	turns = slices.SortedFunc(slices.Values(turns), func(a, b turn) int { return cmp.Compare(a.Began, b.Began) })
	var newest turn
	for _, o := range seen {
		for ; len(turns) > 0 && turns[0].Began < o.began; turns = turns[1:] {
			if turns[0].Since > newest.Since {
				newest = turns[0]
			}
		}
		if o.Since < newest.Since {
			return fmt.Errorf("P4: an onlooker was told %+v after %+v had begun", o, newest)
		}
	}
	return nil
}

func TestJudgesOfLeadersCatchDoctoredRecords(t *testing.T) {
	judge := func(doctor func([]turn, []observation)) error {
		turns := []turn{
			{holder: holder{0, 5}, Began: 10, Live: 11, Since: 6, Address: "0", Revision: 7},
			{holder: holder{0, 5}, Began: 12, Live: 13, Since: 6, Address: "0", Revision: 8},
			{holder: holder{1, 9}, Began: 20, Live: 21, Since: 10, Address: "1", Revision: 11},
			{holder: holder{1, 9}, Began: 30, Live: 31, Since: 10, Address: "1", Revision: 12},
		}
		seen := []observation{{19, election.Leader{Since: 6}}, {22, election.Leader{Since: 10}}}
		doctor(turns, seen)
		return errors.Join(twoLeaders(turns), unfencedWrite(turns), staleLeader(turns, seen))
	}
	must(t, judge(func([]turn, []observation) {}))
	for lie, doctor := range map[string]func([]turn, []observation){
		"a context outlives its term":  func(turns []turn, _ []observation) { turns[1].Live = 21 },
		"a leader sees another":        func(turns []turn, _ []observation) { turns[2].Address = "0" },
		"two leaders share a number":   func(turns []turn, _ []observation) { turns[2].Number = 5 },
		"a late write takes effect":    func(turns []turn, _ []observation) { turns[1].Revision = 13 },
		"an onlooker sees the old one": func(_ []turn, seen []observation) { seen[1].Since = 6 },
	} {
		if judge(doctor) == nil {
			t.Errorf("it goes unnoticed that %s", lie)
		}
	}
}
