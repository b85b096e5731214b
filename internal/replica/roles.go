package replica

import (
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/wire"
)

// authorize refuses a caller the part that it asks to play, unless that is its own.
func authorize(hello *pb.Hello) *pb.Error {
	who, allowed := hello.Principal, false
	switch hello.Role {
	case pb.Hello_CLIENT:
		allowed = true
	case pb.Hello_PROXY: // every replica has a proxy within it
		allowed = who.Role == pb.Principal_PROXY || who.Role == pb.Principal_REPLICA
	case pb.Hello_PEER, pb.Hello_SNAPSHOT:
		allowed = who.Role == pb.Principal_REPLICA && who.Name == hello.Replica
	case pb.Hello_ADMIN:
		allowed = who.Role == pb.Principal_ADMIN
	}
	if allowed || who == wire.Anonymous {
		return nil
	}
	return pb.Errorf(pb.Code_PERMISSION, "%q has the role %v, and may not connect as %v %s", who.Name, who.Role, hello.Role, hello.Replica)
}
