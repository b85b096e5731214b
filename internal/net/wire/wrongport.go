package wire

// A server has one port for frames and another for HTTP. A caller at the wrong one is told so in the protocol that it speaks.

import (
	"errors"
	"fmt"
	"net"

	"github.com/tallowmere/bastion/internal/pb"
)

var errSpeaksHTTP = errors.New("this port speaks Bastion's frames; for HTTP and gRPC, use the server's --http address")

// RefuseIfHello takes the first bytes that an HTTP port has read. A hello's length begins with a zero, as no request does.
func RefuseIfHello(nc net.Conn, first []byte) {
	if first[0] == 0 {
		refusal := pb.Errorf(pb.Code_INVALID, "this is the server's HTTP port; give the one for clients, which is in its --members or --listen")
		_ = WriteMessage(nc, &pb.Welcome{Error: refusal}) // the connection is of no use in any case
	}
}

// beginsHTTP reports whether a connection's first byte is that of a request's method.
func beginsHTTP(first byte) bool { return 'A' <= first && first <= 'Z' }

func refuseHTTP(nc net.Conn) error {
	advice := errSpeaksHTTP.Error() + "\n"
	_, err := fmt.Fprintf(nc, "HTTP/1.0 400 Bad Request\r\nContent-Length: %d\r\n\r\n%s", len(advice), advice)
	return errors.Join(errSpeaksHTTP, err)
}
