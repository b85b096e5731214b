// Package workloads holds the workload files. FORMAT.md describes them.
package workloads

import _ "embed"

// Tallowmere is the main job.
//
//go:embed tallowmere.yaml
var Tallowmere []byte

// Fanout changes a file that many cache.
//
//go:embed fanout.yaml
var Fanout []byte
