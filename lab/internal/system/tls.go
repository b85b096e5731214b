package system

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/ops/authority"
	"github.com/tallowmere/bastion/lab/internal/cell"
)

const (
	clientPrefix = "lab-"
	principals   = 50 // about as many as a fleet has services
	proxyName    = "proxy"
	listName     = "lab"
)

// HerdName is the principal that herds are.
const HerdName = "herd"

// A Guarded system must be told of a workload's directory before that is used.
type Guarded interface {
	Guard(ctx context.Context, addrs []string, root string) error
}

// SecureBastion is Bastion with every connection in TLS. Its sessions are not
// administrators', so each of their operations is checked against an ACL.
type SecureBastion struct {
	Bastion
	certs   string
	names   []string
	clients []*bastion.Credentials
	herd    func() (*bastion.Credentials, error)
}

// Secure takes the credentials in a directory that 'bastion certs' made: those
// named lab-* for the clients, those of herd for any herd, and for Guard those of admin.
func (b Bastion) Secure(certs string) (*SecureBastion, error) {
	s := &SecureBastion{Bastion: b, certs: certs}
	s.herd = sync.OnceValues(func() (*bastion.Credentials, error) { return bastion.LoadCredentials(filepath.Join(certs, HerdName)) })
	dirs, _ := filepath.Glob(filepath.Join(certs, clientPrefix+"*"))
	if len(dirs) == 0 {
		return nil, fmt.Errorf("%s has no credentials for the lab's clients: run bastion certs issue --dir %[1]s lab-1 lab-2", certs)
	}
	for _, dir := range dirs {
		creds, err := bastion.LoadCredentials(dir)
		if err != nil {
			return nil, err
		}
		s.names, s.clients = append(s.names, filepath.Base(dir)), append(s.clients, creds)
	}
	return s, nil
}

// IssueCertificates makes all that Secure needs for a cell on this machine.
func IssueCertificates(certs string, replicas int) error {
	roles := map[string]string{"admin": "admin", proxyName: "proxy", HerdName: "client"}
	for i := range replicas {
		roles[fmt.Sprint("r", i+1)] = "replica"
	}
	for i := range principals {
		roles[fmt.Sprint(clientPrefix, i+1)] = "client"
	}
	a, err := authority.Create(certs, cellName)
	for name, role := range roles {
		if err == nil {
			_, err = a.Issue(authority.Request{Role: role, Name: name, Lifetime: authority.DefaultLifetime})
		}
	}
	return err
}

// Serve implements cell.Commands.
func (s *SecureBastion) Serve(self cell.Node, replicas []cell.Node) []string {
	return append(s.Bastion.Serve(self, replicas), "--certs", filepath.Join(s.certs, self.Name))
}

// Proxy implements cell.Commands.
func (s *SecureBastion) Proxy(self cell.Node, replicas []cell.Node) []string {
	return append(s.Bastion.Proxy(self, replicas), "--certs", s.ProxyCerts())
}

// ProxyCerts returns the directory of the proxies' credentials.
func (s *SecureBastion) ProxyCerts() string { return filepath.Join(s.certs, proxyName) }

// Principal returns a name that a session on these terms could have.
func (s *SecureBastion) Principal(terms Terms) string {
	if terms.Herd {
		return HerdName
	}
	return s.names[s.clientFor(terms)]
}

// clientFor returns an index of names and clients.
func (s *SecureBastion) clientFor(terms Terms) int {
	if terms.Principal != 0 {
		return (terms.Principal - 1) % len(s.names)
	}
	return rand.N(len(s.names))
}

func (s *SecureBastion) anyClient() bastion.Option {
	return bastion.WithCredentials(s.clients[rand.N(len(s.clients))])
}

// Master implements System.
func (s *SecureBastion) Master(ctx context.Context, addr string) (string, uint64, error) {
	return masterOf(ctx, addr, s.anyClient())
}

// Applied implements Logged.
func (s *SecureBastion) Applied(ctx context.Context, replica cell.Node) (uint64, error) {
	return appliedBy(ctx, replica, s.anyClient())
}

// Dial implements System.
func (s *SecureBastion) Dial(ctx context.Context, addrs []string, dial Dialer, terms Terms) (Session, error) {
	if !terms.Herd {
		return dialBastion(ctx, addrs, dial, terms, bastion.WithCredentials(s.clients[s.clientFor(terms)]))
	}
	creds, err := s.herd()
	if err != nil {
		return nil, err
	}
	return dialBastion(ctx, addrs, dial, terms, bastion.WithCredentials(creds))
}

// Guard makes root, with an ACL that admits the lab's clients by a list. All
// that they then make below it inherits that.
func (s *SecureBastion) Guard(ctx context.Context, addrs []string, root string) error {
	creds, err := bastion.LoadCredentials(filepath.Join(s.certs, "admin"))
	if err != nil {
		return err
	}
	admin, err := bastion.Dial(ctx, strings.Join(addrs, ","), bastion.WithCredentials(creds))
	if err != nil {
		return err
	}
	defer admin.Close()
	for _, dir := range []string{bastion.ListDir, root} {
		if _, err := admin.Mkdir(ctx, dir, bastion.Parents()); err != nil {
			return err
		}
	}
	_, err = admin.Commit(ctx,
		bastion.OpWrite(bastion.ListDir+"/"+listName, []byte(strings.Join(s.names, "\n")+"\n"+HerdName+"\n")),
		bastion.OpSetACL(root, bastion.ACL{Read: listName, Write: listName}))
	return err
}
