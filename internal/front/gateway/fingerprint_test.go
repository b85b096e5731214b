package gateway

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

// If these values changed, a call that was repeated at an upgraded gateway would
// be refused as a different change, although it had taken effect.
func TestFingerprintsAreTheSameInEveryRelease(t *testing.T) {
	write := &pb.Op{Kind: pb.Op_WRITE, Path: "/f", Contents: []byte("one"), Parents: true, IfGeneration: new(uint64), IfHeld: &pb.Sequencer{Path: "/l", Number: 1, Tag: 2}}
	for want, change := range map[uint64]*pb.Change{
		0xfe56abccd407d504: {Lane: 1, Txn: &pb.Txn{Ops: []*pb.Op{write}}},
		0xca63ee4201b4d443: {Acquire: &pb.Acquire{Path: "/l", Shared: true, Wait: true, Create: true, LockDelay: 3}},
		0x69783e6c24e24d8f: {Release: 1, Cancel: true},
	} {
		if got := fingerprint(change); got != want {
			t.Errorf("the fingerprint of %v is %#x, want %#x", change, got, want)
		}
	}
}
