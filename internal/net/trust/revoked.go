package trust

// A serial number is unique only for its issuer (RFC 5280, 4.1.2.2). So what a line of a RevokedFile names depends on what it gives:
//
//   - A long number was drawn at random, and names one certificate, whoever issued it.
//   - A short one with an issuer names that issuer's certificate, which may be an intermediate's.
//   - A short one with a holder's URI names that holder's certificate.
//   - A short one alone names a holder's certificate, and never an authority's. It is refused if several authorities are trusted.
//
// journal/revoked-and-lists.md has the reasons.

import (
	"bytes"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// uniqueDigits is the length in hex of a number that no authority has counted up to. One of 64 random bits is seldom shorter.
const uniqueDigits = 13

// Serial returns a certificate's serial number, as RevokedFile lists it.
func Serial(cert *x509.Certificate) string { return cert.SerialNumber.Text(16) }

func isUnique(serial string) bool { return len(serial) >= uniqueDigits }

// A revocation is what a line says beside a serial number.
type revocation struct {
	issuer string   // a common name or a key's identifier, in lower case; or ""
	holder Identity // or zero

	// The line is ambiguous, and has been refused. Until it is mended it shuts out clients, but does not stop the cell.
	sparesServers bool
}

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

// Has reports whether a serial number that was drawn at random is revoked.
func (r Revocations) Has(serial string) bool { return len(r[serial]) > 0 }

// check returns an error if any certificate of a chain is revoked.
func (r Revocations) check(c chain) error {
	if len(r) == 0 {
		return nil
	}
	for i, cert := range c {
		serial := Serial(cert)
		if !slices.ContainsFunc(r[serial], func(line revocation) bool { return line.names(cert, i == 0) }) {
			continue
		}
		if i > 0 {
			return fmt.Errorf("the certificate's authority, of serial number %s, has been revoked", serial)
		}
		return fmt.Errorf("the certificate has been revoked: it has the serial number %s, from %q", serial, cert.Issuer.CommonName)
	}
	return nil
}

// names reports whether the line is about a certificate that has its serial number.
func (line revocation) names(cert *x509.Certificate, isHolder bool) bool {
	if line.issuer != "" && !isIssuedBy(cert, line.issuer) { // mutant:revocation-issuer
		return false
	}
	if !isHolder {
		return isUnique(Serial(cert)) || line.issuer != "" && line.holder == Identity{} // mutant:revocation-authority
	}
	id, _ := IdentityOf(cert) // one that has none is refused for that
	if line.sparesServers && id.IsServer() {
		return false
	}
	return line.holder == Identity{} || line.holder == id
}

func isIssuedBy(cert *x509.Certificate, issuer string) bool {
	keyID := hex.EncodeToString(cert.AuthorityKeyId)
	return issuer == strings.ToLower(cert.Issuer.CommonName) || keyID != "" && strings.ReplaceAll(issuer, ":", "") == keyID
}

// sparedAuthority returns an authority of a chain whose short serial number stands alone on a line, or nil.
func (r Revocations) sparedAuthority(c chain) *x509.Certificate {
	for _, cert := range c[1:] {
		if len(r) > 0 && slices.Contains(r[Serial(cert)], revocation{}) {
			return cert
		}
	}
	return nil
}

// hasSeveralIssuers reports whether more than one of the authorities may sign holders' certificates.
// One that has signed another of them is taken to sign only authorities'.
func hasSeveralIssuers(authorities []*x509.Certificate) bool {
	issuers := map[string]bool{}
	for _, a := range authorities {
		isBelow := func(other *x509.Certificate) bool {
			return bytes.Equal(other.RawIssuer, a.RawSubject) && !bytes.Equal(other.RawSubject, a.RawSubject)
		}
		if !slices.ContainsFunc(authorities, isBelow) {
			issuers[string(a.RawSubject)+string(a.RawSubjectPublicKeyInfo)] = true
		}
	}
	return len(issuers) > 1
}
