package web

// Digests (RFC 9530) carry the check on a file's bytes over the last step, between us and an HTTP caller (S4).

import (
	"crypto"
	_ "crypto/md5" //nolint:gosec // for accidents, and only if the caller chooses it
	_ "crypto/sha256"
	_ "crypto/sha512"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/tallowmere/bastion"
)

var digestAlgorithms = map[string]crypto.Hash{"sha-256": crypto.SHA256, "sha-512": crypto.SHA512, "md5": crypto.MD5}

func digestOf(algorithm crypto.Hash, body string) string {
	h := algorithm.New()
	writeInPieces(h, body)
	return base64.StdEncoding.EncodeToString(h.Sum(nil))
}

func setDigest(h http.Header, body string) {
	h.Set("Repr-Digest", "sha-256=:"+digestOf(crypto.SHA256, body)+":")
}

// checkDigests refuses a body that fails a digest among its headers or trailers, or that has only digests which we cannot check.
func checkDigests(r *http.Request, body []byte) error {
	var given []string
	for _, fields := range []http.Header{r.Header, r.Trailer} {
		given = slices.Concat(given, members(fields, "Content-Digest"), members(fields, "Repr-Digest"), members(fields, "Digest"))
		for _, digest := range members(fields, "Content-MD5") {
			given = append(given, "md5="+digest)
		}
	}
	found := map[crypto.Hash]string{}
	for _, member := range given {
		name, digest, _ := strings.Cut(member, "=")
		algorithm, isKnown := digestAlgorithms[strings.ToLower(name)]
		if !isKnown {
			continue
		}
		if found[algorithm] == "" {
			found[algorithm] = digestOf(algorithm, string(body))
		}
		if strings.Trim(digest, ":=") != strings.Trim(found[algorithm], "=") { // mutant:S4-http
			return fmt.Errorf("%w: the body's %s is %s in base64, and not the digest that was given; if that is right the body was altered on its way, so send it again",
				bastion.ErrInvalid, name, found[algorithm])
		}
	}
	if len(given) > 0 && len(found) == 0 {
		return fmt.Errorf("%w: none of the body's digests can be checked; give one as 'Content-Digest: sha-256=:BASE64:'", bastion.ErrInvalid)
	}
	return nil
}
