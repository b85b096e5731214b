package gateway

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAPageTakesNoContentsOfAnotherGeneration(t *testing.T) {
	node := &pb.FeedChange{Stat: &pb.Stat{Generation: 10, Size: 1}}
	for _, generation := range []uint64{11, 10} {
		takeContents(node, &pb.Answer{Stat: &pb.Stat{Generation: generation}, Contents: []byte("x")})
		if lacksContents(node) != (generation == 11) {
			t.Errorf("after an answer of generation %d it is %v", generation, node)
		}
	}
}
