package trust

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/knownbug"
)

// issuerCases are authorities that count their serial numbers, and files that revoke some. Python's test_credentials.py runs them too.
type issuerCases struct {
	Certificates []struct{ Name, Role, Serial, Issuer string }
	Cases        []struct {
		Revoked         string
		Trusts, Revokes []string
		Refused         bool
	}
	chains map[string]chain
	keys   map[string]*ecdsa.PrivateKey
}

func newIssuerCases(t *testing.T) *issuerCases {
	all := &issuerCases{chains: map[string]chain{}, keys: map[string]*ecdsa.PrivateKey{}}
	expect.Is(t, json.Unmarshal(expect.That(os.ReadFile("testdata/issuers.json")).OK(t), all), nil)
	for _, c := range all.Certificates {
		serial, _ := new(big.Int).SetString(c.Serial, 16)
		template := &x509.Certificate{SerialNumber: serial, Subject: pkix.Name{CommonName: c.Name}, NotAfter: time.Now().Add(day), BasicConstraintsValid: true, IsCA: c.Role == ""}
		if c.Role != "" {
			template.URIs = []*url.URL{expect.That(NewIdentity("prod", c.Role, c.Name)).OK(t).URI()}
		}
		key := expect.That(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).OK(t)
		all.keys[c.Name] = key
		above := all.chains[c.Issuer]
		der := expect.That(x509.CreateCertificate(rand.Reader, template, append(above, template)[0], key.Public(), all.keys[cmp.Or(c.Issuer, c.Name)])).OK(t)
		all.chains[c.Name] = append(chain{expect.That(x509.ParseCertificate(der)).OK(t)}, above...)
	}
	return all
}

// directory returns that of a holder.
func (all *issuerCases) directory(t *testing.T, holder string, trusts []string, revoked string) files {
	encode := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	f := files{
		KeyFile:     encode("PRIVATE KEY", expect.That(x509.MarshalPKCS8PrivateKey(all.keys[holder])).OK(t)),
		RevokedFile: strings.ReplaceAll(revoked, "{key of next}", strings.ReplaceAll(fmt.Sprintf("% X", all.chains["next"][0].SubjectKeyId), " ", ":")),
	}
	for _, cert := range all.chains[holder] {
		f[CertificateFile] += encode("CERTIFICATE", cert.Raw)
	}
	for _, name := range trusts {
		f[AuthorityFile] += encode("CERTIFICATE", all.chains[name][0].Raw)
	}
	return f
}

func TestASerialNumberRevokesOnlyItsIssuersCertificate(t *testing.T) {
	all := newIssuerCases(t)
	for _, tc := range all.Cases {
		t.Run(tc.Revoked, func(t *testing.T) {
			own := "r1"
			if slices.Contains(tc.Revokes, own) {
				own = "laptop"
			}
			f := all.directory(t, own, tc.Trusts, tc.Revoked)
			b, err := parseBundle(f)
			if (err != nil) != tc.Refused || tc.Refused && !strings.Contains(err.Error(), "line 1,") {
				t.Fatalf("reading it gave the error %v", err)
			}
			if tc.Refused {
				b = expect.That(parseBundle(all.directory(t, own, tc.Trusts, ""))).OK(t).alsoRevoking(f[RevokedFile])
			}
			var revoked []string
			for _, c := range all.Certificates {
				if _, err := b.admit(all.chains[c.Name]); c.Role != "" && err != nil && strings.Contains(err.Error(), "been revoked") {
					revoked = append(revoked, c.Name)
				}
			}
			expect.Equal(t, fmt.Sprint(revoked), fmt.Sprint(tc.Revokes))
		})
	}
}

func TestAServerSaysWhichLinesMayDoLessThanWasMeant(t *testing.T) {
	all := newIssuerCases(t)
	b := expect.That(parseBundle(all.directory(t, "r1", []string{"root"}, "1\n1000\n8 issuer=\"Issuing CA\"\n9 issuer=root"))).OK(t)
	var log strings.Builder
	news := changeLogger{log: slog.New(slog.NewTextHandler(&log, nil))}
	news.update(b, nil)
	news.update(b, nil)
	expect.Equal(t, strings.Count(log.String(), `authority="Issuing CA" serial=1000`), 1)
	expect.Equal(t, strings.Count(log.String(), "revoked"), 1)
}

func TestAnAuthorityKeepsLinesAboutOtherIssuers(t *testing.T) {
	revoked := expect.That(ParseRevoked("1000 issuer=another\n7d3f09a1c25b48e6")).OK(t)
	expect.Equal(t, revoked.Has("7d3f09a1c25b48e6"), true)
}

// Each of these could as well be a right line about another certificate.
func TestKnownIssueASlipThatLooksRightRevokesNothing(t *testing.T) {
	all := newIssuerCases(t)
	for _, line := range []string{"1003 bastion://prod/client/carl issuer=clents", "1003 bastion://prd/client/carol issuer=clents", "4099 carol's, in decimal"} {
		t.Run(line, func(t *testing.T) {
			b, err := parseBundle(all.directory(t, "r1", []string{"root"}, line))
			if err == nil {
				_, err = b.admit(all.chains["carol"])
			}
			knownbug.Expect(t, func() error {
				if err == nil {
					return errors.New("the line is taken, and carol is admitted")
				}
				return nil
			})
		})
	}
}
