package sim

// In the seeds after ResultSeeds every client also makes sequential files and adds to a counter. The
// results are held to the model's (P8). Clients guess the next names too, and cache their absence (P4).

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/clock"
	"github.com/tallowmere/bastion/internal/pb"
)

// ResultSeeds is the seed after which that is so, up to lastResultSeed.
const (
	ResultSeeds    = 50_000_000
	lastResultSeed = 60_000_000
)

// What these seeds must reach.
const (
	SequentialMade Path = "sequential file made"
	GuessAvoided   Path = "sequential name avoided a cached absence"
	GuessMade      Path = "sequential name made after a client asked for it"
	Added          Path = "counter added to"
)

const (
	queueDir    = "/q"
	counterPath = "/n"
	maxQueued   = 4
	maxNames    = 200 // whose histories the ledger keeps
)

func (c *client) enqueue(now clock.Instant) {
	txn := &pb.Txn{}
	for range 1 + c.rand.IntN(3) {
		put := &pb.Op{Kind: pb.Op_CREATE, Path: queueDir + "/", Sequential: true, Parents: true, Ephemeral: c.chance(c.ephemeralChance)}
		txn.Ops = append(txn.Ops, pick(c.rng, put, &pb.Op{Kind: pb.Op_ADD, Path: counterPath, Delta: c.rand.Int64N(9) - 4}))
	}
	queued := slices.Sorted(slices.Values(c.ledger.model.files.children(queueDir)))
	if len(queued) > maxQueued {
		txn.Ops = []*pb.Op{{Kind: pb.Op_DELETE, Path: pick(c.rng, queued...)}}
	}
	c.commit(now, txn)
}

// guessName reads a name that a sequential file may soon have.
func (c *client) guessName(now clock.Instant) {
	l := c.ledger
	guess := fmt.Sprintf("%s/%020d", queueDir, l.model.revision+1+c.rand.Uint64N(3))
	if l.history[guess] == nil && len(l.names) < maxNames {
		l.names = append(l.names, guess)
		l.history[guess] = []period{{}}
	}
	if l.history[guess] != nil {
		c.readName(now, guess)
	}
}

// noteResults takes those that the cell chose for a change, before the model makes it.
func (l *ledger) noteResults(txn *pb.Txn, results []string) {
	l.model.chosen = results
	switch {
	case len(results) == 0:
	case !txn.Ops[0].Sequential:
		l.reach(Added)
	case strings.Contains(results[0], "-"):
		l.reach(GuessAvoided)
	case l.history[queueDir+"/"+results[0]] != nil:
		l.reach(GuessMade)
	default:
		l.reach(SequentialMade)
	}
}

// resolve returns the plain operation that stands for one with a result, and adds that to m.results.
// The cell may choose any suffix that begins with the revision, and sorts after its transaction's others.
func (m *model) resolve(op *pb.Op, fs files) *pb.Op {
	if !op.Sequential && op.Kind != pb.Op_ADD {
		return op
	}
	plain := proto.CloneOf(op)
	if op.Kind == pb.Op_ADD {
		value, _ := strconv.ParseInt(fs[op.Path].contents, 10, 64) // only adds write it
		m.results = append(m.results, fmt.Sprint(value+op.Delta))
		plain.Kind = pb.Op_WRITE
		plain.Contents = fmt.Append(nil, value+op.Delta)
		return plain
	}
	revision, place := fmt.Sprintf("%020d", m.revision+1), len(m.results)
	suffix := fmt.Sprint(revision, "?", place)
	if place < len(m.chosen) && strings.HasPrefix(m.chosen[place], revision) {
		if last := slices.Max(append(fs.children(queueDir), "")); op.Path+m.chosen[place] > last {
			suffix = m.chosen[place]
		}
	}
	m.results = append(m.results, suffix)
	plain.Path += suffix
	return plain
}
