package consensus

import (
	"bytes"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/pb"
)

// The checksums leave out the bytes that say what kind of entry it is, and that it has a checksum.
func TestNoFlippedBitChangesWhatAnEntryMeans(t *testing.T) {
	for term := range uint64(100) { // what a decoder makes of a checksum depends on its value
		flipEachBit(t, 1+term)
	}
}

func flipEachBit(t *testing.T, term uint64) {
	at := Position{members: membership{{Name: "a", Addr: "a:1", ID: 1}, {Name: "b", Addr: "b:1", ID: 2}}}
	change, err := proto.Marshal(encodeMembership(term, at.members))
	if err != nil {
		t.Fatal(err)
	}
	own := func(tag byte, m pb.Message) []byte {
		return append([]byte{tag}, withChecksumField(term, pb.Encode(m))...)
	}
	for kind, e := range map[string]*raftpb.Entry{
		"lease":      {Data: own(tagLease, &pb.PeerLease{Nanos: 1e9})},
		"admission":  {Data: own(tagAdmission, &pb.PeerAdmission{Member: 1, Run: 99})},
		"data":       {Data: appendChecksum([]byte{tagChecksummed, 'x'}, term)},
		"membership": {Data: change, Type: raftpb.EntryConfChange.Enum()},
	} {
		e.Term, e.Index = proto.Uint64(term), proto.Uint64(1)
		want, wantData, err := at.after(e)
		if err != nil || verify(e) != nil {
			t.Fatalf("%s: %v, %v", kind, err, verify(e))
		}
		for bit := range 8 * len(e.Data) {
			altered := proto.CloneOf(e)
			altered.Data[bit/8] ^= 1 << (bit % 8)
			got, data, err := at.after(altered)
			if verify(altered) == nil && err == nil && (!reflect.DeepEqual(got, want) || !bytes.Equal(data, wantData)) {
				t.Fatalf("%s: with bit %d flipped it is accepted, and means something else", kind, bit)
			}
		}
	}
}
