package pb

import (
	"crypto/sha256"
	"encoding/binary"
)

// InterestKey is what one proxy knows a name by (C10). If a client cached two names with one key, to forget one
// would hide the other's changes. So the hash is a strong one, salted with the proxy's id, which no client knows.
func InterestKey(proxy uint64, name string) uint64 {
	salted := binary.LittleEndian.AppendUint64(make([]byte, 0, 128), proxy)
	sum := sha256.Sum256(append(salted, name...))
	return binary.LittleEndian.Uint64(sum[:])
}
