package dial

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/expect"
)

// A scenario has the lines of one in testdata/scenarios.txt, which explains them, by their first words.
type scenario map[string][][]string

func (s scenario) has(word string) bool { return s[word] != nil }

func (s scenario) args(word, otherwise string) []string {
	if s.has(word) {
		return s[word][0]
	}
	return strings.Fields(otherwise)
}

func (s scenario) number(word string, otherwise int) int {
	n, _ := strconv.Atoi(s.args(word, strconv.Itoa(otherwise))[0])
	return n
}

func seconds(text string) time.Duration {
	d, _ := time.ParseDuration(text + "s")
	return d
}

func fits(server string, patterns []string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		ok, _ := path.Match(pattern, server)
		return ok
	})
}

func parseScenario(body string) scenario {
	s := scenario{}
	for line := range strings.Lines(strings.TrimSpace(body)) {
		words := strings.Fields(line)
		s[words[0]] = append(s[words[0]], words[1:])
	}
	return s
}

func TestScenarios(t *testing.T) {
	text := string(expect.That(os.ReadFile("testdata/scenarios.txt")).OK(t))
	for _, block := range strings.Split(text, "\n== ")[1:] {
		name, body, _ := strings.Cut(block, "\n")
		s := parseScenario(body)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outages := s.args("outages", "0 0 1")
			for seed := uint64(0); seed < 50; {
				for outage := seconds(outages[0]); outage <= seconds(outages[1]); outage += seconds(outages[2]) {
					if err := s.check(play(t, s, outage, seed)); err != nil {
						t.Fatalf("with seed %d and an outage of %v: %v", seed, outage, err)
					}
					seed++
				}
			}
		})
	}
}

func (s scenario) check(r result) error {
	ok := r.servedBy == "" && (r.refusal != nil) == s.has("refused")
	if s.has("served") {
		by := s.args("served", "")[1:]
		ok = r.refusal == nil && r.servedBy != "" && (len(by) == 0 || fits(r.servedBy, by))
	}
	for word, count := range map[string]int{"dials": len(r.dialled), "handshakes": r.handshakes, "open": r.mostOpen, "probes": r.probes} {
		ok = ok && count <= s.number(word, count)
	}
	if s.has("sign-of-life") {
		ok = ok && r.hadSignOfLife == (s.args("sign-of-life", "")[0] == "yes")
	}
	if !ok || slices.ContainsFunc(r.dialled, func(server string) bool { return fits(server, s.args("spares", "")) }) {
		return fmt.Errorf("it came to %+v", r)
	}
	return nil
}
