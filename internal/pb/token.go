package pb

import (
	"crypto/sha256"
	"encoding/binary"
)

// Token returns the number by which proxies and replicas know a session.
//
// A client holds only the secret. Its proxy works out the token from that and
// from who the client has proved to be, so in another principal's hands the
// secret names no session, and nothing sent later need say whose it is.
//
// The zero secret, of a client with no session yet, has the zero token. The
// principal is nil only in a log from before there were any.
func Token(secret uint64, p *Principal) uint64 {
	if secret == 0 || p == nil {
		return secret
	}
	in := binary.BigEndian.AppendUint64(make([]byte, 0, 64), secret)
	sum := sha256.Sum256(append(append(in, byte(p.Role)), p.Name...)) // mutant:A4-Token
	return binary.BigEndian.Uint64(sum[:])
}
