package replica

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/bastion/internal/version"
)

// release names this program to the other replicas. Only a majority with the same name
// can have a replica's data set aside (V4), so two different programs must never share one.
// Go gives a single name to all builds outside a checkout, and to all with uncommitted changes
// to one commit. Those are told apart by a hash of the executable.
var release = sync.OnceValue(func() string {
	name := version.Release()
	if name != version.Unnamed && !strings.HasSuffix(name, "+dirty") {
		return name
	}
	hash, err := hashExecutable()
	if err != nil {
		return name + "-" + rand.Text() // like no other, so that if it is outvoted it halts and keeps its data
	}
	return fmt.Sprintf("%s-%016x", name, hash)
})

func hashExecutable() (uint64, error) {
	path, err := os.Executable()
	if err != nil {
		return 0, err
	}
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	sum := xxhash.New()
	_, err = io.Copy(sum, f)
	return sum.Sum64(), err
}
