package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/lab/internal/torture/record"
)

// writeOnce does something that needs the master.
func (s *session) writeOnce(ctx context.Context, rng *rand.Rand, v *visit) {
	defer s.moveOn(ctx)
	ctx, cancel := withCallTimeout(ctx, rng)
	defer cancel()
	sequencer := v.sequencer.Load()
	switch n := rng.IntN(10); {
	case n == 0:
		v.learn(s.read(ctx, record.Fetch, v.room, rng.IntN(len(record.Files))))
	case n == 1 && sequencer != nil:
		s.check(ctx, v, *sequencer)
	case n == 2 && sequencer != nil:
		s.change(ctx, rng, v, sequencer, drawSteps(rng, v))
	case n == 3 && !s.Restored:
		verb := [...]record.Verb{record.Create, record.Delete}[rng.IntN(2)]
		s.change(ctx, rng, v, nil, []record.Step{{Verb: verb, File: record.Ephemeral}})
	default:
		s.change(ctx, rng, v, nil, drawSteps(rng, v))
	}
}

// drawSteps makes a change to one or two of the lasting files.
func drawSteps(rng *rand.Rand, v *visit) []record.Step {
	verbs := [...]record.Verb{record.Write, record.Write, record.Write, record.Write, record.Create, record.Delete}
	var steps []record.Step
	for _, file := range rng.Perm(record.Ephemeral)[:1+rng.IntN(5)/4] {
		step := record.Step{Verb: verbs[rng.IntN(len(verbs))], File: file}
		if rng.IntN(3) == 0 {
			step.Swap, step.Expected = true, v.generations[file].Load()
		}
		steps = append(steps, step)
	}
	return steps
}

// change commits the steps with a receipt, under a guard unless that is nil.
func (s *session) change(ctx context.Context, rng *rand.Rand, v *visit, guard *bastion.Sequencer, steps []record.Step) {
	receipt := fmt.Sprint(s.receipts(s.client.ID()), "/", s.changes.Add(1))
	data := contents(rng, receipt, guard)
	var ops []step
	for i := range steps {
		steps[i].Sum = xxhash.Sum64(data)
		if guard != nil {
			steps[i].IfHeld = guard.Number
		}
		ops = append(ops, toStep(steps[i], s.file(v.room, steps[i].File), data, guard))
	}
	op := s.begin(record.Change, v.room)
	op.Steps, op.Receipt = steps, receipt
	revision, err := s.client.commit(ctx, append(ops, step{Verb: record.Write, Path: receipt})...)
	op.Revision = revision
	s.log.finish(op, err)
}

func toStep(drawn record.Step, path string, data []byte, guard *bastion.Sequencer) step {
	s := step{Verb: drawn.Verb, Path: path, Data: data, IfHeld: guard}
	s.Ephemeral = drawn.Verb == record.Create && drawn.File == record.Ephemeral
	if drawn.Swap {
		s.IfGeneration = &drawn.Expected
	}
	return s
}

// contents are unique, and pass the guard on to whoever reads them. A few are
// large, so that logs are compacted and stores flushed. Half end in bytes that
// look like the log's own.
func contents(rng *rand.Rand, receipt string, guard *bastion.Sequencer) []byte {
	var data []byte
	if guard != nil {
		data = []byte(guard.String())
	}
	line := []byte("\n" + receipt)
	lines := 1 + rng.IntN(30)
	if rng.IntN(25) == 0 {
		lines += rng.IntN(bastion.MaxFileSize / len(line))
	}
	if rng.IntN(2) == 0 {
		data = appendFalseFrames(append(data, line...), rng, lines*len(line))
	} else {
		data = append(data, bytes.Repeat(line, lines)...)
	}
	return data[:min(len(data), bastion.MaxFileSize)]
}

func sequencerIn(contents []byte) (bastion.Sequencer, bool) {
	text, _, _ := bytes.Cut(contents, []byte("\n"))
	if len(text) == 0 {
		return bastion.Sequencer{}, false
	}
	sequencer, err := bastion.ParseSequencer(string(text))
	return sequencer, err == nil
}
