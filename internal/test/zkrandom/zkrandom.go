// Package zkrandom draws ZooKeeper's operations, good and bad, on so few paths that they often meet.
package zkrandom

import (
	"bytes"
	"math/rand/v2"

	"github.com/tallowmere/bastion/internal/pb"
)

// The digests of the passwords "alice:secret" and "bob:secret".
const (
	Alice = "alice:aYXlLOpEooaV1cRAvUL1fp9Qt7E="
	Bob   = "bob:fyVmFCwVbTJYrznoSu1koqYEYF0="
)

// A Source draws operations.
type Source struct {
	*rand.Rand
	TTL int64 // of the nodes that have one
}

func pick[T any](s Source, among ...T) T { return among[s.IntN(len(among))] }

func (s Source) oneIn(n int) bool { return s.IntN(n) == 0 }

// Path returns one that is valid.
func (s Source) Path() string {
	if s.oneIn(6) {
		return pick(s, "/a", "/a/a", "/b/", "/b/a") + "000000000" + string(rune('0'+s.IntN(4)))
	}
	return pick(s, "/a", "/a", "/b", "/b", "/c", "/a/a", "/a/b", "/b/a", "/c/é", "/a/a/a", "/a-")
}

func (s Source) anyPath() string {
	if s.oneIn(25) {
		return pick(s, "a", "-x/a", "//a", "/a/", "/b/", "/a//a", "/a/.", "/a/..", "/a/.b", "/a\x00", "/a/\x01", "/\u0085", "/\ue000", "/😀")
	}
	return s.Path()
}

func (s Source) grant() *pb.ZKGrant {
	who := pick(s, [2]string{"world", "anyone"}, [2]string{"auth", ""}, [2]string{"digest", Alice}, [2]string{"digest", Bob}, [2]string{"ip", "127.0.0.0/8"}, [2]string{"ip", "192.0.2.1"})
	if s.oneIn(12) {
		who = pick(s, [2]string{"world", "all"}, [2]string{"digest", "alice"}, [2]string{"digest", "a:b:c"}, [2]string{"digest", "a:"}, [2]string{"ip", "1.2.3"}, [2]string{"ip", "192.0.2.1/33"}, [2]string{"none", "x"})
	}
	return &pb.ZKGrant{Perms: pick(s, 31, s.Int32N(32)), Scheme: who[0], Id: who[1]}
}

func (s Source) setACL(op *pb.ZKOp) {
	if op.OpenAcl = !s.oneIn(4); op.OpenAcl {
		return
	}
	for range pick(s, 0, 1, 1, 2, 2, 2, 3, 4) {
		op.Acl = append(op.Acl, s.grant())
	}
}

func (s Source) data() []byte {
	return pick(s, nil, []byte{}, []byte{byte(s.Uint32())}, bytes.Repeat([]byte{byte(s.Uint32())}, 255+s.IntN(4)))
}

func (s Source) write(kind pb.ZKOp_Kind) *pb.ZKOp {
	op := &pb.ZKOp{Kind: kind, Path: s.anyPath(), Version: pick[int32](s, -1, -1, -1, -1, 0, 0, 1, 2)}
	if kind == pb.ZKOp_CREATE || kind == pb.ZKOp_SET_DATA {
		op.Data = s.data()
	}
	if kind == pb.ZKOp_CREATE || kind == pb.ZKOp_SET_ACL {
		s.setACL(op)
	}
	if kind == pb.ZKOp_CREATE && s.oneIn(2) {
		op.Mode = pb.ZKOp_Mode(s.IntN(len(pb.ZKOp_Mode_name)))
	}
	if op.Mode >= pb.ZKOp_PERSISTENT_WITH_TTL && !s.oneIn(8) {
		op.Ttl = s.TTL
	}
	return op
}

// Write returns one on its own.
func (s Source) Write() *pb.ZKOp {
	return s.write(pick(s, pb.ZKOp_CREATE, pb.ZKOp_CREATE, pb.ZKOp_DELETE, pb.ZKOp_DELETE, pb.ZKOp_SET_DATA, pb.ZKOp_SET_ACL))
}

// Multi returns the operations of one, which often name one path twice.
func (s Source) Multi() (ops []*pb.ZKOp) {
	for i := range 1 + s.IntN(3) {
		op := s.write(pick(s, pb.ZKOp_CREATE, pb.ZKOp_CREATE, pb.ZKOp_DELETE, pb.ZKOp_SET_DATA, pb.ZKOp_CHECK))
		if i > 0 {
			ops[i-1].WithNext = true
			op.Path = pick(s, op.Path, ops[i-1].Path, ops[i-1].Path)
		}
		ops = append(ops, op)
	}
	return ops
}

// Run returns some writes and multis.
func (s Source) Run() (ops []*pb.ZKOp) {
	for range 1 + s.IntN(3) {
		if s.oneIn(2) {
			ops = append(ops, s.Write())
		} else {
			ops = append(ops, s.Multi()...)
		}
	}
	return ops
}

// Read returns one.
func (s Source) Read() *pb.ZKOp {
	return &pb.ZKOp{Kind: pb.ZKOp_EXISTS + pb.ZKOp_Kind(s.IntN(int(pb.ZKOp_COUNT_DESCENDANTS-pb.ZKOp_EXISTS)+1)), Path: s.anyPath()}
}
