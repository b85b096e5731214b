package trust

// A serial number is unique only for its issuer (RFC 5280, 4.1.2.2). So what a line of a RevokedFile names depends on what it gives:
//
//   - A long number was drawn at random, and names one certificate, whoever issued it.
//   - A short one with an issuer names that issuer's certificate, which may be an intermediate's.
//   - A short one with a holder's URI names that holder's certificate.
//   - A short one alone names any certificate but a root's and those above our own, which cannot be meant.
//     Another authority may be, so its holders are shut out, and the error says how to name a holder instead.
//     The line is refused if several authorities are trusted.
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
		return isUnique(Serial(cert)) || line.issuer != "" && line.holder == Identity{} // mutant:revocation-authority
	}
	id, _ := IdentityOf(cert) // one that has none is refused for that
	if line.sparesServers && id.IsServer() {
		return false
	}
	return line.holder == Identity{} || line.holder == id
}

func isIssuedBy(cert *x509.Certificate, issuer string) bool {
	return isCalled(issuer, cert.Issuer.CommonName, cert.AuthorityKeyId)
}

func isCalled(issuer, commonName string, keyID []byte) bool {
	return issuer == lowerASCII(commonName) || len(keyID) > 0 && strings.ReplaceAll(issuer, ":", "") == hex.EncodeToString(keyID)
}

// hasAlone reports whether a line gives a serial number with no issuer or holder.
func (r Revocations) hasAlone(serial string) bool { return slices.Contains(r[serial], revocation{}) }

func isRoot(cert *x509.Certificate) bool { return bytes.Equal(cert.RawIssuer, cert.RawSubject) }

// unknownIssuers returns those that lines name, and the certificates do not. A peer may yet show one.
func (r Revocations) unknownIssuers(certs []*x509.Certificate) (issuers []string) {
	for _, lines := range r {
		for _, line := range lines {
			isKnown := func(cert *x509.Certificate) bool {
				return isIssuedBy(cert, line.issuer) || isCalled(line.issuer, cert.Subject.CommonName, cert.SubjectKeyId)
			}
			if line.issuer != "" && !slices.Contains(issuers, line.issuer) && !slices.ContainsFunc(certs, isKnown) {
				issuers = append(issuers, line.issuer)
			}
		}
	}
	slices.Sort(issuers)
	return issuers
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
