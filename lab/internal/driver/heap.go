package driver

import (
	"os"
	"runtime"
	"runtime/metrics"
)

// garbage keeps the compiler from leaving out an allocation.
var garbage []byte

// prepareHeap follows a collection. It touches the pages that the run will fill with garbage, since in a virtual machine
// a fresh gigabyte can take seconds. It then fills a share of them, so that drivers that start together do not collect together.
func prepareHeap(share float64) {
	heap := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	room := (float64(heap[0].Value.Uint64()) - float64(heap[1].Value.Uint64())) * 0.9
	makeGarbage(room)
	runtime.GC()
	makeGarbage(room * share)
}

func makeGarbage(bytes float64) {
	const piece = 1 << 20
	for range int(bytes / piece) {
		garbage = make([]byte, piece)
		for i := 0; i < piece; i += os.Getpagesize() {
			garbage[i] = 1
		}
	}
}
