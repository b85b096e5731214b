package devcell

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/authority"
	"github.com/tallowmere/bastion/internal/trust"
)

// secure gives each process new credentials, and makes some for an
// administrator. The authority outlasts the run, and so does all else that it issued.
func (m *Manifest) secure(dir, cell string) error {
	a, err := authority.Open(dir)
	if err != nil {
		if a, err = authority.Create(dir, cell); err != nil {
			return err
		}
	}
	for i, p := range m.Processes {
		if _, err := a.Issue(authority.Request{Role: p.Role, Name: p.Name, Life: authority.DefaultLife}); err != nil {
			return err
		}
		m.Processes[i].Argv = append(p.Argv, "--certs", a.Dir(p.Name))
	}
	m.Certs = a.Dir("admin")
	_, err = a.Issue(authority.Request{Role: "admin", Name: "admin", Life: authority.DefaultLife})
	return err
}

// URL returns the root of a process's HTTP address.
func (m Manifest) URL(p Process) string {
	if m.Certs == "" {
		return "http://" + p.HTTP
	}
	return "https://" + p.HTTP
}

// A visitor reaches the cell from outside.
type visitor struct {
	web     *http.Client
	options []bastion.Option
}

func (m Manifest) visitor() (visitor, error) {
	if m.Certs == "" {
		return visitor{web: http.DefaultClient}, nil
	}
	creds, err := bastion.LoadCredentials(m.Certs)
	if err != nil {
		return visitor{}, err
	}
	text, err := os.ReadFile(filepath.Join(m.Certs, trust.AuthorityFile))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	return visitor{web, []bastion.Option{bastion.WithCredentials(creds)}}, err
}
