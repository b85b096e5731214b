package main

import (
	"strings"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestStatusHasNoFailureToSpareWhileOneReplicaHasTheHistory(t *testing.T) {
	s := cellStatus{Master: "r1", Spare: 1, Replicas: []replicaStatus{{State: "master"}, {State: "follower"}, {State: "follower"}}}
	for i, want := range []string{"it can take 1 more failure\n", "it cannot take another failure until the history has been copied\n"} {
		if s.Replicas[i].Detail = pb.CopyingHistory; !strings.Contains(s.String(), want) {
			t.Errorf("with %d copying it shows\n%s", i+1, s)
		}
	}
}
