package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/bastion/internal/net/trust"
)

// The authority keeps every certificate that it has issued, in issuedDir/NAME/SERIAL,
// so that one can be revoked after its holder's directory has been renewed.
const issuedDir = "issued"

// Issued describes a certificate that has been issued.
type Issued struct {
	trust.Identity
	Serial  string
	Expires time.Time
	Revoked bool
	hosts   []string
}

func describe(certPEM []byte) (Issued, error) {
	certs, err := trust.ParseCertificates(string(certPEM))
	if err != nil {
		return Issued{}, err
	}
	id, err := trust.IdentityOf(certs[0])
	issued := Issued{Identity: id, Serial: trust.Serial(certs[0]), Expires: certs[0].NotAfter, hosts: certs[0].DNSNames}
	for _, ip := range certs[0].IPAddresses {
		issued.hosts = append(issued.hosts, ip.String())
	}
	return issued, err
}

func (a *Authority) record(certPEM []byte) (Issued, error) {
	issued, err := describe(certPEM)
	if err != nil {
		return Issued{}, err
	}
	return issued, write(filepath.Join(a.own(issuedDir), issued.Name), file{issued.Serial, certPEM})
}

// List returns the issued certificates, by name.
func (a *Authority) List() ([]Issued, error) { return a.list("*") }

// revoked returns the serial numbers that have been revoked.
func (a *Authority) revoked() (trust.Revocations, error) {
	text, err := os.ReadFile(a.own(trust.RevokedFile))
	if err != nil {
		return nil, err
	}
	revoked, err := trust.ParseRevoked(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", a.own(trust.RevokedFile), err)
	}
	return revoked, nil
}

func (a *Authority) list(name string) (list []Issued, err error) {
	revoked, err := a.revoked()
	if err != nil {
		return nil, err
	}
	issuedFS := os.DirFS(a.own(issuedDir))
	paths, err := fs.Glob(issuedFS, name+"/*")
	for _, path := range paths {
		if strings.HasSuffix(path, unfinishedSuffix) {
			continue // an interrupted Issue left it, before any holder had the certificate
		}
		var issued Issued
		text, err := fs.ReadFile(issuedFS, path)
		if err == nil {
			issued, err = describe(text)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(a.own(issuedDir), path), err)
		}
		issued.Revoked = revoked.Has(issued.Serial)
		list = append(list, issued)
	}
	return list, err
}

// checkName keeps a name to one role: ACLs and sessions know only the name.
func (a *Authority) checkName(id trust.Identity) error {
	if strings.EqualFold(id.Name, home) {
		return fmt.Errorf("the name %q is the authority's own; choose another", home)
	}
	earlier, err := a.list(id.Name)
	if i := slices.IndexFunc(earlier, func(e Issued) bool { return !e.Revoked && e.Role != id.Role }); i >= 0 {
		return fmt.Errorf("that name belongs to %v; revoke that, or choose another name", earlier[i].Identity)
	}
	return err
}

// Revoke revokes the certificate with that serial number, or every one with
// that name, and then does as Share.
func (a *Authority) Revoke(nameOrSerial string) ([]Issued, error) {
	unlock, err := lock(a.dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	list, err := a.List()
	if err != nil {
		return nil, err
	}
	serial, _ := trust.ParseSerial(nameOrSerial)
	list = slices.DeleteFunc(list, func(i Issued) bool { return i.Name != nameOrSerial && i.Serial != serial })
	if len(list) == 0 {
		return nil, fmt.Errorf("no certificate has the name or serial number %q; see 'bastion certs list'", nameOrSerial)
	}
	lines, err := os.ReadFile(a.own(trust.RevokedFile))
	if err != nil {
		return nil, err
	}
	if len(lines) > 0 && lines[len(lines)-1] != '\n' { // it has been edited by hand
		lines = append(lines, '\n')
	}
	for i, issued := range list {
		if list[i].Revoked = true; !issued.Revoked {
			lines = fmt.Appendf(lines, "%s %v\n", issued.Serial, issued.Identity)
		}
	}
	var changes []file
	if slices.ContainsFunc(list, Issued.IsServer) { // with the old secret it could forge any client's ticket
		changes = append(changes, file{seedFile, newTicketSeed()})
	}
	changes = append(changes, file{trust.RevokedFile, lines}) // last, so that what is listed as revoked is wholly so
	if err := write(filepath.Join(a.dir, home), changes...); err != nil {
		return nil, err
	}
	return list, a.share()
}

// Share copies the authorities and the revocations into the directory of each
// holder that has a certificate which is not revoked. A server also gets a ticket
// secret, unless the certificate in its directory is revoked.
func (a *Authority) Share() error {
	unlock, err := lock(a.dir)
	if err != nil {
		return err
	}
	defer unlock()
	return a.share()
}

func (a *Authority) share() error {
	list, err := a.List()
	for _, issued := range list {
		if _, gone := os.Stat(a.Dir(issued.Name)); gone != nil || issued.Revoked {
			continue
		}
		if latest, _ := a.latest(issued.Name); latest.Serial == issued.Serial {
			err = errors.Join(err, a.shareSecret(issued))
		}
		err = errors.Join(err, a.shareLists(issued.Name))
	}
	return err
}

func (a *Authority) shareLists(name string) (err error) {
	files := []file{{name: trust.AuthorityFile}, {name: trust.RevokedFile}}
	for i, f := range files {
		if files[i].content, err = os.ReadFile(a.own(f.name)); err != nil {
			return err
		}
	}
	return write(a.Dir(name), files...)
}

// shareSecret gives a server a ticket secret that expires before its certificate.
func (a *Authority) shareSecret(with Issued) error {
	if !with.IsServer() {
		return nil
	}
	seed, err := os.ReadFile(a.own(seedFile))
	if errors.Is(err, fs.ErrNotExist) {
		// Earlier releases kept no seed, and gave every server the secret that they did keep.
		seed = newTicketSeed()
		err = write(filepath.Join(a.dir, home), file{seedFile, seed})
	}
	if err != nil {
		return err
	}
	secret, err := trust.ParseTicketSecret(string(seed))
	if err != nil {
		return fmt.Errorf("%s: %w", a.own(seedFile), err)
	}
	return write(a.Dir(with.Name), file{trust.TicketFile, secret.Until(with.Expires).Encode()})
}
