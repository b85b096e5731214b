package workload

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/lab/workloads"
)

const small = `
duration: 10s
filesets: {f: {count: 1000, size: {median: 2KiB, sigma: 1.5}, absent: 0.25}}
locksets: {l: {count: 3}}
groups:
  g:
    sessions: 200
    ephemeral: {dirs: 20, size: 200}
    churn: {rate: 20}
    ops: [{op: read, on: f, rate: 50, zipf: 0.5, offset: 100, working_set: 7}]
events:
  - {at: 1s, do: freeze_clients, group: g, count: 30, every: 4s, for: 2s}
  - {at: 2s, do: kill_replica, count: 2}
  - {at: 3s, do: publish, on: f, item: 999}
`

func parse(t *testing.T, text string, scale float64) *Workload {
	t.Helper()
	w, err := Parse([]byte(text), scale)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestShippedFilesParse(t *testing.T) {
	files, _ := filepath.Glob("../../workloads/*.yaml")
	if len(files) == 0 {
		t.Fatal("found no workloads")
	}
	for _, file := range files {
		text, err := ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		parse(t, string(text), 1)
	}
}

func TestBadFilesAreRefused(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"duration", "length", "field length not found"},
		{"zipf", "skew", "field skew not found"},
		{"sigma", "spread", "either fixed, or median and sigma"},
		{"2KiB", "257KiB", "not a size"},
		{"10s", "10", "not a duration"},
		{"op: read", "op: peek", "use one of"},
		{"on: f, rate", "on: l, rate", "nothing that read can use"},
		{"working_set: 7", "watch: true", "watch needs a working_set"},
		{"working_set: 7", "stale: 0.5", "read takes no stale"},
		{"kill_replica", "kill_master", "kill_master takes no count"},
		{"group: g", "group: h", "must name a group"},
		{"item: 999", "item: 1000", "must name a file"},
		{"kill_replica, count: 2", "slow_master", "slow_master needs a delay"},
		{"kill_replica, count: 2", "slow_links", "needs a delay, a loss or both"},
		{"kill_replica, count: 2", "slow_links, loss: 2", "loss must be"},
		{"kill_replica, count: 2", "slow_master, delay: 1s, loss: 0.1", "slow_master takes no loss"},
		{"kill_replica, count: 2", "narrow_master", "needs a rate"},
		{"kill_replica, count: 2", "narrow_master, rate: fast", "bytes a second"},
		{"kill_replica, count: 2", "starve_master, share: 1", "needs a share"},
		{"absent: 0.25", "absent: .nan", "absent must be"},
		{"{count: 3}", "", "it is empty"},
	} {
		_, err := Parse([]byte(strings.Replace(small, c.from, c.to, 1)), 1)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q for %q: error %v, want %q", c.to, c.from, err, c.want)
		}
	}
}

func TestScale(t *testing.T) {
	w := parse(t, small, 0.1)
	g, f := w.Groups["g"], w.Filesets["f"]
	s := g.Ops[0]
	got := []int{
		f.Count, w.Locksets["l"].Count, g.Sessions, g.Ephemeral.Dirs, int(g.Churn.Rate), int(s.Rate), s.Offset, w.Events[0].Count, w.Events[2].Item,
		f.PerDir, f.Size.Median, s.WorkingSet, w.Events[1].Count,
	}
	if want := []int{100, 1, 20, 2, 2, 5, 10, 3, 99, 1000, 2048, 7, 2}; !slices.Equal(got, want) {
		t.Errorf("scaled to %v, want %v", got, want)
	}
}

func TestScaleNarrowsALinkAndLeavesProxiesAlone(t *testing.T) {
	e := parse(t, small+"  - {do: narrow_master, rate: 12MiB}\n  - {do: cut_proxies}\n  - {do: cut_proxies, count: 4}\n", 0.25).Events[3:]
	if e[0].Rate != 3<<20 || e[1].Count != 0 || e[2].Count != 4 {
		t.Errorf("rate %v, and counts %d and %d", e[0].Rate, e[1].Count, e[2].Count)
	}
}

func TestSchedule(t *testing.T) {
	var got [][2]time.Duration
	for _, o := range parse(t, small, 1).Schedule() {
		got = append(got, [2]time.Duration{o.Begin / time.Second, o.End / time.Second})
	}
	if want := [][2]time.Duration{{1, 3}, {2, 10}, {3, 10}, {5, 7}, {9, 11}}; !slices.Equal(got, want) {
		t.Errorf("schedule %v, want %v", got, want)
	}
}

func TestFilesFollowTheirLaw(t *testing.T) {
	w := parse(t, small, 10)
	var sizes []int
	absent := 0
	for i := range 10_000 {
		size, exists := w.File("f", i)
		if sizes = append(sizes, size); !exists {
			absent++
		}
	}
	slices.Sort(sizes)
	if median := sizes[5000]; median < 1900 || median > 2200 || sizes[9999] != MaxSize || absent < 2300 || absent > 2700 {
		t.Errorf("median %d, largest %d, %d absent", median, sizes[9999], absent)
	}
}

func TestZipfBelowOneWithOffset(t *testing.T) {
	w := parse(t, small, 1)
	distribution, r := w.Distribution(w.Groups["g"].Ops[0]), w.Rand("test")
	counts := make([]float64, 1000)
	for range 1_000_000 {
		counts[distribution.Draw(r)]++
	}
	if ratio := counts[100] / counts[103]; math.Abs(ratio-2) > 0.1 || counts[99] == 0 {
		t.Errorf("rank 1 came %.2f times as often as rank 4, want 2; the last came %v times", ratio, counts[99])
	}
}

func TestWorkingSetUnderASteepLaw(t *testing.T) {
	w := parse(t, strings.Replace(small, "zipf: 0.5", "zipf: 40", 1), 1)
	items := w.Distribution(w.Groups["g"].Ops[0]).Distinct(w.Rand("test"), 5000)
	if distinct := len(slices.Compact(slices.Sorted(slices.Values(items)))); distinct != 1000 || len(items) != 1000 {
		t.Errorf("drew %d items, %d distinct, want all 1000", len(items), distinct)
	}
}

func TestGroupsAreDealtApartIfThereAreShardsEnough(t *testing.T) {
	w := &Workload{Groups: map[string]*Group{"few": {Sessions: 10}, "many": {Sessions: 30_000}}}
	for shards, want := range map[int]map[string]ShardRange{
		2: {"few": {0, 2}, "many": {0, 2}},
		4: {"few": {0, 1}, "many": {1, 3}},
	} {
		if hands, _ := w.AssignShards(shards); hands["few"] != want["few"] || hands["many"] != want["many"] {
			t.Errorf("%d shards are dealt as %v, not %v", shards, hands, want)
		}
	}
}

func TestAmendReplacesWholeKeys(t *testing.T) {
	text, err := Amend(workloads.Tallowmere, "duration: 30m", "events: [{at: 1s, do: stop_master, for: 1s}]")
	if err != nil {
		t.Fatal(err)
	}
	w, err := Parse(text, 1)
	if err != nil || w.Duration.Minutes() != 30 || len(w.Events) != 1 || !w.Has(StopMaster) || w.Sessions() != 90_000 {
		t.Fatalf("%v, from\n%s", err, text)
	}
}

func TestWithoutRemovesEvents(t *testing.T) {
	text, err := Without([]byte(small), "kill_replica")
	if err != nil {
		t.Fatal(err)
	}
	if w := parse(t, string(text), 1); len(w.Events) != 2 || w.Has(KillReplica) || w.Events[1].On != "f" {
		t.Errorf("what is left:\n%s", text)
	}
	if _, err := Without([]byte(small), "slow_disk"); err == nil {
		t.Error("it left out an event that is not there")
	}
}

func TestWatchersOfAGroupThatStartsAgainHaveMoreShards(t *testing.T) {
	watchers := &Group{Sessions: 1000, Ops: []*Stream{{Op: List, On: "members", Watch: true, WorkingSet: 1}}}
	w := &Workload{Groups: map[string]*Group{"watchers": watchers, "members": {Sessions: 90_000, Ephemeral: &Ephemeral{Dirs: 100}}}}
	before := w.Weight(watchers)
	if w.Events = []*Event{{Do: LoseZone}}; before > 1 || w.Weight(watchers) <= 1 {
		t.Errorf("they need %v shards, and %v if a zone is lost", before, w.Weight(watchers))
	}
}
