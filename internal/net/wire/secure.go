package wire

import (
	"cmp"
	"log/slog"
	"net"

	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/pb"
)

// Secure puts a port that speaks frames in TLS, unless creds is nil.
func Secure(l net.Listener, creds *trust.Credentials, log *slog.Logger) net.Listener {
	return SecureIfReady(l, creds, log, nil)
}

// SecureIfReady is Secure for a server that cannot always take clients. See trust.Port.
func SecureIfReady(l net.Listener, creds *trust.Credentials, log *slog.Logger, takesClients func() bool) net.Listener {
	refusal := &pb.Welcome{Error: pb.Errorf(pb.Code_PERMISSION, "this cell speaks only TLS; give credentials (--certs, or bastion.WithCredentials)")}
	inClear := appendFrame(nil, frame{refusal, refusal.SizeVT()})
	return creds.Listener(l, trust.Port{InClear: inClear, TakesClients: takesClients, Log: cmp.Or(log, slog.Default())})
}

// identify settles who a caller is. In the clear it is whoever it says.
func identify(nc net.Conn, hello *pb.Hello) {
	hello.Principal = cmp.Or(trust.PeerOf(nc), hello.Principal, Anonymous)
}

// checkReplica refuses an answer from any but the replica that was called.
func checkReplica(nc net.Conn, welcome *pb.Welcome, to *pb.Address) error {
	if welcome.Replica != to.Name {
		return pb.Errorf(pb.Code_INVALID, "%s is replica %q, not %q; check the list of members", to.Addr, welcome.Replica, to.Name)
	}
	if peer := trust.PeerOf(nc); peer != nil && (peer.Role != pb.Principal_REPLICA || peer.Name != to.Name) {
		return pb.Errorf(pb.Code_PERMISSION, "%s says that it is replica %q, but its certificate is that of %v %q", to.Addr, to.Name, peer.Role, peer.Name)
	}
	return nil
}
