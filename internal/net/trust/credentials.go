package trust

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/internal/pb"
)

// reloadInterval is how soon a change to the directory is noticed.
const reloadInterval = time.Second

// Credentials are a directory's certificate and authorities, as they now are.
// Where a method says so, nil stands for a cell that runs in the clear.
type Credentials struct {
	dir  string
	self Identity  // which no reload changes
	open openConns // that Watch reviews

	dialled   openConns   // by ClientDialer
	reviewDue atomic.Bool // a timer is set to review those

	mu      sync.Mutex
	bundle  *bundle
	readAt  time.Time
	loadErr error // why the last reading was not taken
}

// Load reads a directory of credentials.
func Load(dir string) (*Credentials, error) {
	dir, err := AbsolutePath(dir) // it is read again, perhaps after a change of directory
	if err != nil {
		return nil, pb.Errorf(pb.Code_INVALID, "the credentials in %s: %v", dir, err)
	}
	c := &Credentials{dir: dir, readAt: time.Now()}
	if err := c.reload(); err != nil {
		return nil, pb.Errorf(pb.Code_INVALID, "the credentials in %s: %v (%s)", dir, err, directoryAdvice(dir))
	}
	return c, nil
}

// current keeps to the last good reading while the directory is half replaced, or wrong.
func (c *Credentials) current() (b *bundle, loadErr error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) >= reloadInterval {
		c.readAt, c.loadErr = time.Now(), c.reload()
	}
	return c.bundle, c.loadErr
}

func (c *Credentials) reload() error {
	f, err := readFiles(c.dir)
	var b *bundle
	if err == nil {
		if c.bundle != nil && maps.Equal(f, c.bundle.files) {
			return nil
		}
		b, err = parseBundle(f)
	}
	if err == nil && c.bundle != nil && b.self != c.self {
		err = fmt.Errorf("%s now names %v, not %v; that takes a restart", CertificateFile, b.self, c.self)
	}
	switch {
	case err == nil && c.bundle == nil:
		c.self, c.bundle = b.self, b
	case err == nil:
		c.bundle = b
	case c.bundle != nil: // a revocation must not wait for the other files to be put right
		c.bundle = c.bundle.alsoRevoking(f[RevokedFile])
	}
	return err
}

// Expires returns when they will be of no more use, unless they are renewed.
func (c *Credentials) Expires() time.Time {
	b, _ := c.current()
	return b.expires
}

// CheckProxy says why the credentials, which may be nil, will not do for a proxy.
func (c *Credentials) CheckProxy() error {
	if c != nil && !c.self.IsServer() {
		return fmt.Errorf("%s holds the certificate of %v; a proxy needs one issued with --role proxy", c.dir, c.self)
	}
	return nil
}

// IsProxy reports whether the credentials, which may be nil, have the proxy role.
func (c *Credentials) IsProxy() bool { return c != nil && c.self.Role == pb.Principal_PROXY }

// IsAdmin reports whether the credentials, which may be nil, are an administrator's.
func (c *Credentials) IsAdmin() bool { return c != nil && c.self.Role == pb.Principal_ADMIN }

// CheckReplica says why the credentials, which may be nil, will not do for a
// replica. Those of cell "prod" do for "prod.2", so that a restored cell, which
// must have a new name, can keep every client's certificate.
func (c *Credentials) CheckReplica(cell, name string) error {
	if c == nil {
		return nil
	}
	if strings.HasPrefix(cell, c.self.Cell+".") {
		cell = c.self.Cell
	}
	if want := (Identity{cell, pb.Principal_REPLICA, name}); c.self != want {
		return fmt.Errorf("%s holds the certificate of %v, and this replica needs that of %v", c.dir, c.self, want)
	}
	return nil
}
