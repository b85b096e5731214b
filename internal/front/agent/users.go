package agent

// Whoever an agent admits acts as its principal. Any user of a machine can connect to its loopback, so the
// kernel is asked who owns the other end of each connection.

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/user"
	"slices"
	"strconv"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
)

const (
	everybody = "*"
	// So many callers at once are told why they are refused, each for so long. Others are just hung up on.
	maxRefusals    = 64
	refusalTimeout = time.Second
)

// A userListener accepts only the connections of some of this machine's users.
type userListener struct {
	net.Listener
	users    []uint32 // nil for all
	mapping  userMapping
	log      *trust.RefusalLog
	refusing chan struct{}
}

func listen(addr string, allow []string, log *slog.Logger) (net.Listener, error) {
	users, err := lookUpUsers(allow)
	if err != nil {
		return nil, err
	}
	if users != nil && !knowsOwners {
		return nil, errors.New("this system does not say which user a caller is; to admit all the users of this machine, give --allow '*'")
	}
	var mapping userMapping
	if users != nil {
		if mapping, err = readUserMapping(); err != nil {
			return nil, fmt.Errorf("the agent cannot tell users apart: %w", err)
		}
		if i := slices.IndexFunc(users[1:], mapping.isUnknown); i >= 0 {
			return nil, fmt.Errorf("--allow %s: %w", allow[i], errUnmapped)
		}
	}
	at, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, err
	}
	if !at.IP.IsLoopback() {
		return nil, fmt.Errorf("an agent serves only its own machine, and %s is not on loopback; give such as 127.0.0.1:7420", addr)
	}
	l, err := net.ListenTCP("tcp", at)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address to listen at", err)
	}
	return &userListener{l, users, mapping, trust.NewRefusalLog(log), make(chan struct{}, maxRefusals)}, nil
}

// lookUpUsers returns the agent's own user and those named, or nil for all.
func lookUpUsers(names []string) ([]uint32, error) {
	if slices.Contains(names, everybody) {
		return nil, nil
	}
	users := []uint32{uint32(os.Geteuid())}
	for _, name := range names {
		if found, err := user.Lookup(name); err == nil {
			name = found.Uid
		}
		id, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("--allow: this machine has no user %q; give a name in /etc/passwd, or a number", name)
		}
		users = append(users, uint32(id))
	}
	return users, nil
}

func (l *userListener) Accept() (net.Conn, error) {
	for {
		nc, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		err = l.admit(nc.RemoteAddr().(*net.TCPAddr).AddrPort(), nc.LocalAddr().(*net.TCPAddr).AddrPort())
		if err == nil {
			return nc, nil
		}
		l.refuse(nc, err)
	}
}

func (l *userListener) admit(from, to netip.AddrPort) error {
	if !from.Addr().IsLoopback() {
		return errors.New("an agent takes calls only from loopback")
	}
	if l.users == nil {
		return nil
	}
	owner, err := ownerOf(from, to)
	if err == nil && l.mapping.isUnknown(owner) {
		err = errUnmapped
	}
	if err != nil {
		return fmt.Errorf("the agent cannot tell which user is calling: %w", err)
	}
	if !slices.Contains(l.users, owner) { // mutant:agent-admit
		return fmt.Errorf("this agent does not admit user %d; its operator can give --allow %[1]d", owner)
	}
	return nil
}

func (l *userListener) refuse(nc net.Conn, why error) {
	l.log.Log("from", nc.RemoteAddr().String(), "error", why)
	select {
	case l.refusing <- struct{}{}:
	default:
		_ = nc.Close() // nothing has been sent on it
		return
	}
	go func() {
		defer func() { <-l.refusing }()
		defer nc.Close()
		_ = nc.SetDeadline(time.Now().Add(refusalTimeout)) // if that fails, so does what follows
		advice := why.Error() + "\n"
		_, _ = nc.Read(make([]byte, 1)) // some libraries drop an answer that comes before their request
		_, _ = fmt.Fprintf(nc, "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", len(advice), advice)
		_, _ = io.CopyN(io.Discard, nc, 1<<20) // to close with bytes unread would reset the connection, and lose the advice
	}()
}
