package relay

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/budget"
	"github.com/tallowmere/bastion/internal/pb"
)

const answerOverhead = 384 // for each answer, and a quarter of that for each entry of a listing

// sightings is about how many answers to uncached reads are remembered, to find those that recur.
const sightings = 8 << 10

// A contentCache keeps the last answer for each name, so that its bytes cross from the
// master once. It answers nothing by itself, and needs no invalidation. Every read goes
// to the master, which decides who may read and which version is current, and one
// version of a name never has two answers.
//
// It is emptied with each change of master, lest that be of a cell founded anew.
type contentCache struct {
	budget budget.Server

	// When young is half the cache, it becomes old. What is used moves up again.
	young, old map[string]*content
	bytes      int // of young

	sighted []uint32 // hashes of a name and its version; a collision only keeps an answer sooner or later
}

// A content is what a contentCache has of one name.
type content struct {
	answer *pb.Answer
	size   int
}

// isWholeRead reports whether a read, which may be nil, asks for all that a name has.
func isWholeRead(r *pb.Read) bool { return r != nil && !r.StatOnly && r.After == "" }

// get returns the last answer that would do for a read, or nil.
func (s *contentCache) get(r *pb.Read) *pb.Answer {
	if !isWholeRead(r) {
		return nil
	}
	if r.Packed && r.Known != 0 {
		return nil // the master can send just the changes
	}
	c := s.find(r.Name)
	if c == nil || (c.answer.Listing != nil) != r.Packed { // mutant:changes-get
		return nil // a caller can take only the form of listing that it asks for
	}
	return c.answer
}

// find returns the content of a name, which is then young, or nil.
func (s *contentCache) find(name string) *content {
	c := s.young[name]
	if c == nil && s.old[name] != nil {
		c = s.old[name]
		delete(s.old, name)
		s.add(name, c)
	}
	return c
}

func (s *contentCache) add(name string, c *content) {
	if s.young == nil || s.bytes > s.budget.Contents()/2 {
		s.young, s.old, s.bytes = map[string]*content{}, s.young, 0
	}
	s.young[name] = c
	s.bytes += c.size
}

// noteSighting reports whether this version of the name has lately been noted before.
func (s *contentCache) noteSighting(name string, version uint64) (recurs bool) {
	const odd = 0x9e3779b97f4a7c15
	if s.sighted == nil {
		s.sighted = make([]uint32, sightings)
	}
	hash := xxhash.Sum64String(name) + version*odd
	slot, rest := &s.sighted[hash%sightings], uint32(hash>>32)
	recurs = *slot == rest
	*slot = rest
	return recurs
}

// put keeps the answer to a read. If its client did not think it worth caching, it must have crossed
// before. So neither a scan nor the read before each swap takes the room of what a fleet reads.
func (s *contentCache) put(r *pb.Read, a *pb.Answer) {
	if !isWholeRead(r) || a.Version == 0 {
		return
	}
	if a.Listing.GetSince() != 0 { // mutant:changes-put
		return // what it holds depends on what its caller had
	}
	if r.Interest == 0 && !s.noteSighting(r.Name, a.Version) {
		return
	}
	c := s.find(r.Name)
	if c == nil {
		c = &content{}
	} else if !replaces(a, c.answer) {
		return
	}
	s.bytes -= c.size
	c.answer = a
	c.size = len(r.Name) + a.SizeVT() + answerOverhead + len(a.Entries)*answerOverhead/4
	s.add(r.Name, c)
}

// replaces reports whether an answer is newer than the old one, or will do for more callers: the libraries all ask for packed listings.
func replaces(a, old *pb.Answer) bool {
	if a.Version != old.Version {
		return a.Version > old.Version
	}
	return a.Listing != nil && old.Listing == nil
}

// A cacheCheck holds the cached answers that one batch of the master's calls for to their checksums, each only once (S4).
type cacheCheck struct {
	cache *contentCache
	sound map[*pb.Answer]bool
}

// passes reports whether a call may be answered at a version. If what it would be given is altered, the cache drops that.
func (c *cacheCheck) passes(k *call, version uint64) bool {
	const small = 4 << 10 // is checked in less time than it takes to remember that
	if k.cached == nil || version == 0 || version == k.Read.Known || c.sound[k.cached] {
		return true
	}
	if k.cached.IsAltered(k.Read.Name) { // mutant:S4-cache
		delete(c.cache.young, k.Read.Name)
		delete(c.cache.old, k.Read.Name)
		return false
	}
	if len(k.cached.Contents) > small || len(k.cached.Entries) > 0 || k.cached.Listing != nil {
		if c.sound == nil {
			c.sound = map[*pb.Answer]bool{}
		}
		c.sound[k.cached] = true
	}
	return true
}

// answerAt returns the answer to a read, given the version that the master says is current. It returns nil if
// neither the client nor the call has that version. The master then spoke of an earlier sending, and will answer the later too.
func (k *call) answerAt(version uint64, cacheable bool) *pb.Answer {
	a := &pb.Answer{Version: version, Cacheable: cacheable}
	switch cached := k.cached; version {
	case 0:
	case k.Read.Known:
		a.Unchanged = true
	case cached.GetVersion():
		a.Stat, a.Contents, a.Entries, a.More, a.NotDir = cached.Stat, cached.Contents, cached.Entries, cached.More, cached.NotDir
		a.StampsChecksum = cached.StampsChecksum
		a.Listing = cached.Listing
		a.Checksum = cached.Checksum
	default:
		return nil
	}
	return a
}
