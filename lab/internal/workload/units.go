package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// A Duration is written as 30.5s or 10m, and is never negative.
type Duration struct{ time.Duration }

// UnmarshalYAML implements yaml.Unmarshaler.
func (d *Duration) UnmarshalYAML(n *yaml.Node) (err error) {
	if d.Duration, err = time.ParseDuration(n.Value); err != nil || d.Duration < 0 {
		return fmt.Errorf("line %d: %q is not a duration such as 250ms or 10s", n.Line, n.Value)
	}
	return nil
}

// MaxSize caps every file.
const MaxSize = 256 << 10

// A Size is a log-normal distribution of file sizes. A fixed size has no Sigma.
type Size struct {
	Median int
	Sigma  float64
}

// Draw returns a size in bytes.
func (s Size) Draw(r *rand.Rand) int {
	return int(min(math.Round(float64(s.Median)*math.Exp(s.Sigma*r.NormFloat64())), MaxSize))
}

// UnmarshalYAML reads 200, {fixed: 1KiB} or {median: 2KiB, sigma: 1.5}.
func (s *Size) UnmarshalYAML(n *yaml.Node) (err error) {
	if n.Kind == yaml.ScalarNode {
		s.Median, err = parseBytes(n)
		return err
	}
	var fields map[string]yaml.Node
	if err := n.Decode(&fields); err != nil {
		return err
	}
	switch strings.Join(Names(fields), " ") {
	case "fixed":
		s.Median, err = parseBytes(new(fields["fixed"]))
	case "median":
		s.Median, err = parseBytes(new(fields["median"]))
	case "median sigma":
		if new(fields["sigma"]).Decode(&s.Sigma) != nil || !inRange(s.Sigma, 100) {
			return fmt.Errorf("line %d: sigma must be a number from 0 to 100", n.Line)
		}
		s.Median, err = parseBytes(new(fields["median"]))
	default:
		err = fmt.Errorf("line %d: a size has either fixed, or median and sigma; this one has %v", n.Line, Names(fields))
	}
	return err
}

// A ByteRate is bytes a second, written as 500KiB or 12MiB.
type ByteRate float64

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *ByteRate) UnmarshalYAML(n *yaml.Node) error {
	bytes, ok := parseQuantity(n.Value, math.MaxInt64)
	if !ok {
		return fmt.Errorf("line %d: %q is not a number of bytes a second, such as 12MiB", n.Line, n.Value)
	}
	*r = ByteRate(bytes)
	return nil
}

func parseBytes(n *yaml.Node) (int, error) {
	bytes, ok := parseQuantity(n.Value, MaxSize)
	if !ok {
		return 0, fmt.Errorf("line %d: %q is not a size from 0 to 256KiB", n.Line, n.Value)
	}
	return int(bytes), nil
}

func parseQuantity(text string, most float64) (bytes float64, ok bool) {
	units := map[string]float64{"": 1, "B": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}
	digits := strings.TrimRight(text, "KMGiB")
	unit, known := units[text[len(digits):]]
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	return number * unit, known && err == nil && inRange(number*unit, most)
}

// inRange is false for NaN too.
func inRange(x, most float64) bool { return x >= 0 && x <= most }
