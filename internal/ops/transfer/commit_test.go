package transfer

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/pb"
)

func TestOnlyPlainFilesShareARound(t *testing.T) {
	for _, c := range []struct {
		root  string
		nodes int // in each of two directories, with itself
		want  []int
	}{
		{"/to", 24 * (pb.MaxOps - maxNodeOps + 1), []int{1, 20, 3, 1, 20, 3, 1}},
		{bastion.ListDir, 3, []int{1, 1, 1, 1, 1, 1}},
	} {
		e := &Export{root: "/from"}
		for _, dir := range []string{"/from/a", "/from/b"} {
			e.nodes = append(e.nodes, line{Path: dir, Dir: true})
			for i := 1; i < c.nodes; i++ {
				e.nodes = append(e.nodes, line{Path: fmt.Sprintf("%s/%04d", dir, i)})
			}
		}
		batches, err := e.Plan(&Destination{Root: c.root, base: c.root}, Options{})
		var rounds []int
		for ; len(batches) > 0; batches = batches[NextRound(batches):] {
			rounds = append(rounds, NextRound(batches))
		}
		if err != nil || !slices.Equal(rounds, c.want) {
			t.Errorf("%s: rounds of %v, %v; want %v", c.root, rounds, err, c.want)
		}
	}
}

func TestARoundIsSentAtOnceAndHidesNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := []error{bastion.ErrConflict, nil, bastion.ErrUnknownOutcome, bastion.ErrConflict, nil}
		var round []*Batch
		for i := range outcomes {
			round = append(round, &Batch{Ops: make([]*pb.Op, i), Nodes: i})
		}
		var sent sync.WaitGroup
		sent.Add(len(round))
		written, err := CommitRound(round, func(txn *pb.Txn) (uint64, error) {
			sent.Done()
			sent.Wait()
			return 0, outcomes[len(txn.Ops)]
		})
		if written != 1+4 || !errors.Is(err, bastion.ErrUnknownOutcome) {
			t.Errorf("wrote %d: %v", written, err)
		}
	})
}
