package wire

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/tallowmere/bastion/internal/pb"
)

func TestCallerTellsARejectedCertificateFromAnAbsentReplica(t *testing.T) {
	for failure, want := range map[error]bool{
		errors.New("the certificate has been revoked"):      true,
		&net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}: false,
		context.DeadlineExceeded:                            false,
	} {
		isUntrusted := false
		caller := Caller{
			Dial:      func(context.Context, string) (net.Conn, error) { return nil, failure },
			Untrusted: func(addr string) { isUntrusted = addr == "r:1" },
		}
		if _, err := caller.Call(t.Context(), &pb.Address{Name: "r", Addr: "r:1"}, pb.Hello_PEER); err == nil || isUntrusted != want {
			t.Errorf("%v: taken for untrusted: %v (%v)", failure, isUntrusted, err)
		}
	}
}
