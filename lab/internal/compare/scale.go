package compare

import (
	"fmt"
	"math"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/tallowmere/bastion/lab/internal/figures"
	"github.com/tallowmere/bastion/lab/internal/workload"
)

// A system holds a scale if, with no fault, it keeps within these. They are
// loose: a queue that grows for the whole dry run goes far beyond them.
const (
	dryRunLength  = 10 * time.Second
	slowestP99Ms  = 500
	greatestLagMs = 50
)

// scaleStep is coarse, as each try takes a minute.
const scaleStep = 0.75

// A DryRunner runs a workload file on a system.
type DryRunner func(system string, file []byte, scale float64) (*figures.Result, error)

// LargestScale lowers a scale until each system holds it. One that has held a
// higher scale is not tried again, and one that cannot be run has no say.
func LargestScale(file []byte, scale float64, systems []string, rehearse DryRunner, report func(string, ...any)) (float64, error) {
	calm, err := withoutFaults(file)
	if err != nil {
		return 0, err
	}
	for _, system := range systems {
		// One failure may be an overload. A second is likelier to be the system's own.
		for try, failures := scale, 0; try > 0 && failures < 2; try = math.Floor(100*try*scaleStep) / 100 {
			result, err := rehearse(system, calm, try)
			if err != nil {
				failures++
			} else if err = checkLoad(result); err == nil {
				report("%s holds scale %g", system, try)
				scale = try
				break
			}
			report("%s does not hold scale %g: %v", system, try, err)
		}
	}
	return scale, nil
}

// checkLoad says why a run with no fault shows that the load is too much, or is nil.
func checkLoad(r *figures.Result) error {
	switch {
	case r.SessionsLost > 0 || r.Failed() > 0 || r.UnprovokedElections > 0:
		return fmt.Errorf("%d lost sessions, %d failed operations and %d elections", r.SessionsLost, r.Failed(), r.UnprovokedElections)
	case r.CalmP99Ms > slowestP99Ms:
		return fmt.Errorf("the p99 of changes is %.0f ms", r.CalmP99Ms)
	case r.DriverLagP99Ms > greatestLagMs:
		return fmt.Errorf("the drivers lag by %.0f ms", r.DriverLagP99Ms)
	}
	return nil
}

// withoutFaults returns a workload file with no events, and cut short.
func withoutFaults(file []byte) ([]byte, error) {
	w, err := workload.Parse(file, 1)
	if err != nil {
		return nil, err
	}
	var fields map[string]any
	if err := yaml.Unmarshal(file, &fields); err != nil {
		return nil, err
	}
	delete(fields, "events")
	fields["duration"] = min(w.Duration.Duration, dryRunLength).String()
	return yaml.Marshal(fields)
}
