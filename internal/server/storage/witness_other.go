//go:build !linux

package storage

import "errors"

// OpenWitness fails: only Linux is known to have memory that suits a witness.
func OpenWitness(_, _ string, _ int) (*WitnessFile, error) {
	return nil, errors.New("a witness needs Linux")
}

// Close does nothing, as no WitnessFile can be opened.
func (*WitnessFile) Close() error { return nil }
