package trust

import (
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// checkCanServe holds a server's own certificates to its callers' rules: those of
// package tls, and the stricter ones of OpenSSL, which the client for Python and most HTTP callers use.
func (b *bundle) checkCanServe(shown []*x509.Certificate) error {
	verified, err := b.verify(shown, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return fmt.Errorf("no caller would accept it; a server's extended key usage must have both serverAuth and clientAuth: %w", err)
	}
	if usage := shown[0].KeyUsage; usage != 0 && usage&x509.KeyUsageDigitalSignature == 0 {
		return errors.New("some callers would not accept it; a server's key usage must have digitalSignature")
	}
	if slices.ContainsFunc(verified, hasShortKey) {
		return errors.New("some callers would not accept it; its key and its authorities' need at least 2,048 bits for RSA, or 256 for ECDSA")
	}
	return nil
}

func hasShortKey(cert *x509.Certificate) bool {
	switch key := cert.PublicKey.(type) {
	case *rsa.PublicKey:
		return key.N.BitLen() < 2048
	case *ecdsa.PublicKey:
		return key.Params().BitSize < 256
	}
	return false
}
