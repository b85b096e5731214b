package relay

import "github.com/tallowmere/bastion/internal/pb"

const (
	shelfBytes    = 64 << 20
	shelfOverhead = 384 // for each answer, and a quarter of that for each entry of a listing
)

// A shelf keeps the last answer for each name, so that its bytes cross from the
// master once. It is not a cache: it answers nothing. Every read goes to the
// master, which decides who may read and which version is current, and one
// version of a name never has two answers.
//
// It is emptied with each change of master, lest that be of a cell founded anew.
type shelf struct {
	// When young is half the shelf, it becomes old. What is used moves up again.
	young, old map[string]*pb.Answer
	bytes      int // of young
}

// whole reports whether a read, which may be nil, asks for all that a name has.
func whole(r *pb.Read) bool { return r != nil && !r.StatOnly && r.After == "" }

func (s *shelf) get(r *pb.Read) *pb.Answer {
	if !whole(r) {
		return nil
	}
	a := s.young[r.Name]
	if a == nil {
		if a = s.old[r.Name]; a != nil {
			s.put(r, a)
		}
	}
	return a
}

// put keeps the answer to a read, unless its client did not think it worth caching.
func (s *shelf) put(r *pb.Read, a *pb.Answer) {
	if !whole(r) || r.Interest == 0 || s.young[r.Name].GetVersion() >= a.Version {
		return
	}
	if s.young == nil || s.bytes > shelfBytes/2 {
		s.young, s.old, s.bytes = map[string]*pb.Answer{}, s.young, 0
	}
	s.bytes += shelfSize(r.Name, a) - shelfSize(r.Name, s.young[r.Name])
	s.young[r.Name] = a
}

func shelfSize(name string, a *pb.Answer) int {
	if a == nil {
		return 0
	}
	return len(name) + a.SizeVT() + shelfOverhead + len(a.Entries)*shelfOverhead/4
}

// read returns what the client, which may be nil, is waiting to read under an id.
func (c *client) read(id uint64) *pb.Read {
	if c == nil || c.calls[id] == nil {
		return nil
	}
	return c.calls[id].Read
}

// dealVersions makes whole answers of the master's word on what is current.
func (r *Relay) dealVersions(v *pb.Versions) {
	for i := range min(len(v.GetClients()), len(v.GetIds()), len(v.GetVersions()), len(v.GetCacheable())) {
		c, id := r.clients[ClientID(v.Clients[i])], v.Ids[i]
		read := c.read(id)
		if read == nil {
			continue
		}
		a := &pb.Answer{Version: v.Versions[i], Cacheable: v.Cacheable[i]}
		switch kept := c.calls[id].kept; a.Version {
		case 0:
		case read.Known:
			a.Unchanged = true
		case kept.GetVersion():
			a.Stat, a.Contents, a.Entries, a.More, a.NotDir = kept.Stat, kept.Contents, kept.Entries, kept.More, kept.NotDir
		default:
			continue // it answers an earlier sending, and the later will be answered too
		}
		r.reply(c, id, &pb.Reply{Answer: a})
	}
}
