package relay

import (
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestAlteredAnswerIsDroppedFromTheContentCache(t *testing.T) {
	for what, alter := range map[string]func(*pb.Answer){
		"contents":   func(a *pb.Answer) { a.Contents[0] ^= 1 },
		"generation": func(a *pb.Answer) { a.Stat.Generation++ },
		"listing":    func(a *pb.Answer) { a.Entries[0].Name = "b" },
	} {
		w := newRecorder(3)
		w.announce("r1", 1)
		read := func(id ClientID) (kept uint64) {
			w.ask(id, &pb.Request{Id: 1, Read: &pb.Read{Name: "/f", Interest: 1}})
			w.callers()
			return w.up[0].Calls[0].CachedVersion
		}
		read(0)
		a := &pb.Answer{Version: 7, Stat: &pb.Stat{Generation: 7}, Contents: []byte("seven"), Entries: []*pb.DirEntry{{Name: "a"}}}
		a.Checksum = a.ComputeChecksum("/f")
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Replies: []*pb.Replies{{Reply: &pb.Reply{Answer: a}, Clients: []uint64{0}, Ids: []uint64{1}}}})
		alter(a)
		read(1)
		w.FromReplica("r1", &pb.Downlink{Epoch: 1, Versions: &pb.Versions{Clients: []uint64{1}, Ids: []uint64{1}, Versions: []uint64{7}, Cacheable: []bool{true}}})
		if len(w.answers) > 1 && w.answers[1] != nil {
			t.Errorf("with altered %s it served %v", what, w.answers[1])
		}
		if kept := read(1); kept != 0 {
			t.Errorf("with altered %s the next read offered version %d", what, kept)
		}
	}
}
