package trust

// A serial number is unique only for its issuer (RFC 5280, 4.1.2.2). So what a line of a RevokedFile names depends on what it gives:
//
//   - A long number was drawn at random, and names one certificate, whoever issued it.
//   - A short one with an issuer names that issuer's certificate, which may be an intermediate's.
//   - A short one with a holder's URI names a server's certificate, or else a client's, as the URI's role says.
//   - A short one alone names any certificate but a root's and those above our own, which cannot be meant.
//
// A name may be misspelt, so it spares a certificate only if the reader can check it. An issuer can be checked, if the
// reader has its certificate, and so can a role. If it has not, the URI must stand in for it: both would have to be wrong.
// A line that the reader's certificates show to be ambiguous is refused.
//
// journal/revoked-and-lists.md has the reasons.

import (
	"bytes"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// uniqueDigits is the length in hex of a number that no authority has counted up to. One of 64 random bits is seldom shorter.
const uniqueDigits = 13

// Serial returns a certificate's serial number, as RevokedFile lists it.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

func isUnique(serial string) bool { return len(serial) >= uniqueDigits }

// A kind is a set of the sorts of certificate.
type kind uint8

const (
	ofServer kind = 1 << iota
	ofClient      // of any other role
	ofAuthority

	ofHolder = ofServer | ofClient
)

func kindOf(holder Identity) kind {
	if holder.IsServer() {
		return ofServer
	}
	return ofClient
}

// A revocation says which certificates with a serial number are revoked. A line may come to several.
type revocation struct {
	kind   kind
	issuer string // a common name or a key's identifier, in lower case; or "" for any
	holder string // CELL/NAME, in lower case; or "" for any
}

// alone is that of a line which gives only a number.
var alone = revocation{kind: ofHolder | ofAuthority}

// Revocations are the lines of a RevokedFile, by serial number as Serial spells it.
type Revocations map[string][]revocation

func (r Revocations) add(serial string, line revocation) {
	if !slices.Contains(r[serial], line) {
		r[serial] = append(r[serial], line)
	}
}

func (r Revocations) count() (n int) {
	for _, lines := range r {
		n += len(lines)
	}
	return n
}

// addShort takes a short number, with the issuer and the holder that its line gives, if any.
// A line that is refused revokes what it names, and in case that is wrong, clients too. It cannot stop the cell.
func (r Revocations) addShort(serial, issuer string, holder Identity, known authorities) (err error) {
	hasHolder := holder != Identity{}
	meant := alone.kind
	if hasHolder {
		meant = kindOf(holder)
	}
	isKnown := issuer != "" && known.has(issuer)
	switch {
	case issuer == "" && known.areSeveral:
		err = fmt.Errorf("%s has several authorities, and each may have used that serial number; add issuer=NAME", AuthorityFile)
	case issuer == "" && !hasHolder && known.hasOther(serial): // mutant:revocation-listed
		err = errors.New("an intermediate authority has that serial number, and so may a holder; add issuer=NAME")
	case issuer == "":
		r.add(serial, revocation{kind: meant})
	case !isKnown && !hasHolder: // mutant:revocation-unknown
		err = fmt.Errorf("no authority in %s or %s is called %q; correct that, or put the holder's URI after the number, or add the authority to %[1]s",
			AuthorityFile, CertificateFile, issuer)
	}
	if issuer != "" {
		r.add(serial, revocation{kind: meant | ofHolder, issuer: issuer})
	}
	if hasHolder && !isKnown {
		r.add(serial, revocation{kind: meant, holder: cellAndName(holder)})
	}
	if err != nil && meant != ofServer {
		r.add(serial, revocation{kind: ofClient})
	}
	return err
}

// Has reports whether a serial number that was drawn at random is revoked.
func (r Revocations) Has(serial string) bool { return len(r[serial]) > 0 }

// check returns an error if any certificate of a chain is revoked.
func (r Revocations) check(c, own chain) error {
	if len(r) == 0 {
		return nil
	}
	for i, cert := range c {
		serial := Serial(cert)
		isNamed := slices.ContainsFunc(r[serial], func(line revocation) bool { return line.names(cert, i == 0) })
		switch {
		case isNamed && i == 0:
			return fmt.Errorf("the certificate has been revoked: it has the serial number %s, from %q", serial, cert.Issuer.CommonName)
		case isNamed:
			return fmt.Errorf("the certificate's authority, of serial number %s, has been revoked", serial)
		case r.hasAlone(serial) && !isRoot(cert) && !slices.ContainsFunc(own, cert.Equal): // mutant:revocation-alone
			return fmt.Errorf("the certificate's authority %q has been revoked: if the line %s of %s is about a holder, put that holder's URI after the number",
				cert.Subject.CommonName, serial, RevokedFile)
		}
	}
	return nil
}

// names reports whether the line is about a certificate that has its serial number.
func (line revocation) names(cert *x509.Certificate, isHolder bool) bool {
	if line.issuer != "" && !isIssuedBy(cert, line.issuer) { // mutant:revocation-issuer
		return false
	}
	if !isHolder {
		return line.kind&ofAuthority != 0 && (isUnique(Serial(cert)) || line.issuer != "") // mutant:revocation-authority
	}
	id, _ := IdentityOf(cert) // one that has none is refused for that
	return line.kind&kindOf(id) != 0 && (line.holder == "" || line.holder == cellAndName(id))
}

func cellAndName(holder Identity) string { return lowerASCII(holder.Cell + "/" + holder.Name) }

func isIssuedBy(cert *x509.Certificate, issuer string) bool {
	return isCalled(issuer, cert.Issuer.CommonName, cert.AuthorityKeyId)
}

func isCalled(issuer, commonName string, keyID []byte) bool {
	return issuer == lowerASCII(commonName) || len(keyID) > 0 && strings.ReplaceAll(issuer, ":", "") == hex.EncodeToString(keyID)
}

// hasAlone reports whether a line gives a serial number with no issuer or holder.
func (r Revocations) hasAlone(serial string) bool { return slices.Contains(r[serial], alone) }

func isRoot(cert *x509.Certificate) bool { return bytes.Equal(cert.RawIssuer, cert.RawSubject) }

// authorities are those whose certificates a reader has.
type authorities struct {
	trusted, own []*x509.Certificate // in its AuthorityFile, and in its own chain
	areSeveral   bool                // see hasSeveralIssuers
}

func (a authorities) has(issuer string) bool {
	if len(a.trusted) == 0 {
		return true // an authority only keeps the file, for readers that will check it
	}
	return slices.ContainsFunc(slices.Concat(a.trusted, a.own), func(cert *x509.Certificate) bool { return isIssuedBy(cert, issuer) }) ||
		slices.ContainsFunc(a.trusted, func(cert *x509.Certificate) bool { return isCalled(issuer, cert.Subject.CommonName, cert.SubjectKeyId) })
}

// hasOther reports whether a serial number is that of a trusted intermediate which is not the reader's own.
func (a authorities) hasOther(serial string) bool {
	return slices.ContainsFunc(a.trusted, func(cert *x509.Certificate) bool {
		return !isRoot(cert) && Serial(cert) == serial && !slices.ContainsFunc(a.own, cert.Equal)
	})
}

// hasSeveralIssuers reports whether more than one of the authorities may sign holders' certificates.
// One that has signed another of them is taken to sign only authorities'.
func hasSeveralIssuers(authorities []*x509.Certificate) bool {
	issuers := map[string]bool{}
	for _, a := range authorities {
		isBelow := func(other *x509.Certificate) bool {
			return bytes.Equal(other.RawIssuer, a.RawSubject) && !isRoot(other)
		}
		if !slices.ContainsFunc(authorities, isBelow) {
			issuers[string(a.RawSubject)+string(a.RawSubjectPublicKeyInfo)] = true
		}
	}
	return len(issuers) > 1
}
