package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallowmere/bastion/lab/internal/overlay"
)

var (
	largeFor  = flag.Duration("large.for", 0, "torture a cell that acts as a large one for so long")
	largeSeed = flag.String("large.seed", "9000001", "the seed of that run")
)

// asIfLarge lowers the sizes from which a master runs its shards on threads, and a proxy
// is left to invalidate, gives notice and shares reads. The code that does those is as shipped.
var asIfLarge = []overlay.Patch{
	{File: "internal/server/replica/replica.go", Old: "Runner: r.shards},", New: "Runner: r.shards, LightLoad: 24}, AlwaysWideFrom: 2,"},
	{File: "internal/server/workers/planner.go", Old: "leastPlanned = 8 << 10", New: "leastPlanned = 1"},
	{File: "internal/core/relay/notice.go", Old: "cmp.Or(p.fixed, ", New: "cmp.Or(20*time.Millisecond, "},
	{File: "internal/core/relay/sharedread.go", Old: "defaultShareFrom = 8", New: "defaultShareFrom = 2"},
	{File: "internal/core/consensus/config.go", Old: "= 256 << 20", New: "= 64 << 10"}, // so that a replica which was away refills
}

// A landmark is a line that a run must reach, with a condition true. Its servers log each time that they do.
type landmark struct{ what, file, line, condition string }

var landmarks = []landmark{
	{"a thread ran a shard", "internal/server/workers/workers.go", "signal(p.finished)", "true"},
	{"a thread ran one of several shards", "internal/server/workers/workers.go", "signal(p.finished)", "p.unfinished.Load() != 0"},
	{"a cacher took notice", "internal/core/relay/notice.go", "w := cacher.of", "true"},
}

func landmarkPatches(landmarks []landmark) (patches []overlay.Patch) {
	for _, l := range landmarks {
		logged := fmt.Sprintf("if %s { print(%q) }; %s", l.condition, l.what+"\n", l.line)
		patches = append(patches, overlay.Patch{File: l.file, Old: l.line, New: logged})
	}
	return patches
}

func readLogs(t *testing.T, pattern string) string {
	files, err := filepath.Glob(pattern)
	if err != nil {
		t.Fatal(err)
	}
	var logs strings.Builder
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		logs.Write(text)
	}
	return logs.String()
}

func wantLandmarks(t *testing.T, logs string, landmarks []landmark) {
	for _, l := range landmarks {
		const least = 20
		times := strings.Count(logs, l.what)
		if t.Logf("%s %d times", l.what, times); times < least {
			t.Errorf("want at least %d times that %s", least, l.what)
		}
	}
}

func TestTortureAsIfLarge(t *testing.T) {
	patches := append(landmarkPatches(landmarks), asIfLarge...)
	if *largeFor == 0 {
		overlay.Flag(t, repository, patches...)
		t.Skip("the patches apply; make torture-test does the run")
	}
	program := patched(t, patches...)
	t.Setenv("GOMAXPROCS", "8") // which makes five shards on any machine
	r := tortured(t, 0, "--seed", *largeSeed, "--duration", largeFor.String(), "--bastion", program, "--rules", "--keep")
	logs := readLogs(t, filepath.Join(r.Kept, "*.log"))
	drops := strings.Count(logs, "dropping this replica's state")
	if t.Logf("a replica dropped its state %d times", drops); drops == 0 {
		t.Error("want a replica to drop its state")
	}
	wantLandmarks(t, logs, landmarks)
}
