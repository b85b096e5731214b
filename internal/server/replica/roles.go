package replica

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/net/wire"
	"github.com/tallowmere/bastion/internal/pb"
)

// authorize refuses a caller the part that it asks to play, unless that is its own.
func authorize(hello *pb.Hello) *pb.Error {
	who, allowed, needed := hello.Principal, false, "a newer kind of caller"
	switch hello.Role {
	case pb.Hello_CLIENT:
		allowed = true
	case pb.Hello_TUNNEL:
		allowed = who.Role == pb.Principal_PROXY || who.Role == pb.Principal_REPLICA || isOperator(who)
		needed = "a proxy or an administrator"
	case pb.Hello_PROXY, pb.Hello_HISTORY: // every replica has a proxy within it
		allowed, needed = who.Role == pb.Principal_PROXY || who.Role == pb.Principal_REPLICA, "a proxy"
	case pb.Hello_PEER, pb.Hello_SNAPSHOT, pb.Hello_EARLIER:
		allowed, needed = who.Role == pb.Principal_REPLICA && who.Name == hello.Replica, fmt.Sprintf("replica %.64q", hello.Replica)
	case pb.Hello_ADMIN:
		allowed, needed = isOperator(who), "an administrator"
	}
	if allowed || who == wire.Anonymous {
		return nil
	}
	return pb.Errorf(pb.Code_PERMISSION, "%s has the role %v, and this takes the certificate of %s", who.Name, who.Role, needed)
}

func isOperator(who *pb.Principal) bool {
	return who.Role == pb.Principal_ADMIN || who.Role == pb.Principal_BACKUP
}

// mayAsk reports whether an operator's role allows all that a request has.
func mayAsk(who *pb.Principal, request *pb.AdminRequest) bool {
	ofBackups := &pb.AdminRequest{Locate: request.Locate, Backup: request.Backup, BackupSaved: request.BackupSaved, BackupFailed: request.BackupFailed}
	return who.Role == pb.Principal_ADMIN || proto.Equal(request, ofBackups)
}
