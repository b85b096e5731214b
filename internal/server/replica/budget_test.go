package replica_test

import (
	"testing"

	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

func TestThePortsBudgetsSuitASmallMachine(t *testing.T) {
	const memory = 4 << 30
	cell, err := testcell.Start(1, replica.Config{MemoryBytes: memory})
	must(t, err)
	defer func() { must(t, cell.Close()) }()
	gate := cell.Replicas[0].Gate()
	sum := gate.Strangers.Memory.Usage().Capacity + gate.Clients.Memory.Usage().Capacity + gate.Servers.Memory.Usage().Capacity
	if clients := gate.MaxClients(); sum > memory/4 || clients > 20_000 {
		t.Errorf("a replica with %d bytes of memory lets its callers hold %d, and takes %d clients", memory, sum, clients)
	}
}
