package devcell

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/net/trust"
	"github.com/tallowmere/bastion/internal/ops/authority"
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
		if _, err := a.Issue(authority.Request{Role: p.Role, Name: p.Name, Lifetime: authority.DefaultLifetime}); err != nil {
			return err
		}
		m.Processes[i].Argv = append(p.Argv, "--certs", a.Dir(p.Name))
	}
	m.Certs = a.Dir("admin")
	_, err = a.Issue(authority.Request{Role: "admin", Name: "admin", Lifetime: authority.DefaultLifetime})
	return err
}

// URL returns the root of a process's HTTP address.
func (m Manifest) URL(p Process) string {
	if m.Certs == "" {
		return "http://" + p.HTTP
	}
	return "https://" + p.HTTP
}

// A prober reaches the cell from outside.
type prober struct {
	web     *http.Client
	options []bastion.Option
}

func (m Manifest) prober() (prober, error) {
	if m.Certs == "" {
		return prober{web: http.DefaultClient}, nil
	}
	creds, err := bastion.LoadCredentials(m.Certs)
	if err != nil {
		return prober{}, err
	}
	text, err := os.ReadFile(filepath.Join(m.Certs, trust.AuthorityFile))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	return prober{web, []bastion.Option{bastion.WithCredentials(creds)}}, err
}
