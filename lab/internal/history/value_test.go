package history

import (
	"bytes"
	"compress/flate"
	"testing"
)

func TestValuesAreDistinctAndIncompressible(t *testing.T) {
	var all []byte
	seen := map[uint64]bool{}
	for id := range uint64(1000) {
		size := 8 + int(id)
		value := NewValue(id, size)
		if len(value) != size || seen[Sum(value[:8])] {
			t.Fatalf("value %d has %d bytes, want %d, or begins like another", id, len(value), size)
		}
		seen[Sum(value[:8])] = true
		all = append(all, value...)
	}
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	if _, err := w.Write(all); err != nil || w.Close() != nil || packed.Len() < len(all) {
		t.Errorf("%d bytes compressed to %d (error %v)", len(all), packed.Len(), err)
	}
}
