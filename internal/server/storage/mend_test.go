package storage

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

func TestEachWrongByteOfABlockIsMended(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sound := make([]byte, 500)
	for i := range sound {
		sound[i] = byte(random.Uint32())
	}
	var crc block.Checksummer
	crc.Init(block.ChecksumTypeCRC32c)
	sound = le.AppendUint32(append(sound, 0), crc.Checksum(sound, 0))
	for at := range sound {
		read := bytes.Clone(sound)
		read[at] ^= byte(1 + random.IntN(255))
		if !mendBlock(read) || !bytes.Equal(read, sound) {
			t.Fatalf("byte %d was not mended", at)
		}
	}
	zeroed := bytes.Clone(sound)
	if clear(zeroed[100:200]); mendBlock(zeroed) {
		t.Error("a hundred wrong bytes passed for one")
	}
}
