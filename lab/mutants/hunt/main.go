// Hunt runs the simulator until a seed breaks a promise, and prints that
// violation as JSON, or null. The tests in the directory above build it with
// one rule broken.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"runtime"
	"strings"

	"github.com/tallowmere/bastion/lab/internal/sim"
)

func main() {
	seeds := flag.Uint64("seeds", 1000, "how many to try")
	liveness := flag.Bool("liveness", false, "try only liveness seeds")
	detail := flag.String("detail", "", "heed only a violation whose detail has these words")
	after := flag.Uint64("after", 0, "try the seeds after this one")
	flag.Parse()

	step := uint64(1)
	if *liveness {
		step = sim.LivenessEvery
	}

	var found *sim.Violation
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	sim.SweepEvery(ctx, step, *after+step, *after+step**seeds, runtime.GOMAXPROCS(0), func(v *sim.Violation) {
		// A crash shows only that the patch is clumsy, not that an oracle sees the harm.
		if v.Promise != "panic" && strings.Contains(v.Detail, *detail) && (found == nil || v.Seed < found.Seed) {
			found = v
			stop()
		}
	})
	if err := json.NewEncoder(os.Stdout).Encode(found); err != nil {
		log.Fatal(err)
	}
}
