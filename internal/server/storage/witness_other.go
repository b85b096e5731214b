//go:build !linux

package storage

import "errors"

// OpenWitness fails: only Linux is known to have memory that suits a witness.
func OpenWitness(_, _ string, _ int) (*WitnessFile, error) {
	return nil, errors.New("a witness needs Linux")
}

// Close does nothing, as no WitnessFile can be opened.
func (*WitnessFile) Close() error { return nil }

func (*WitnessFile) isSealed() bool { return false }

// EraseWitness does nothing, as there are no witness files.
func EraseWitness(string) error { return nil }

// erase does nothing: a mark was made under another kernel.
func (witnessMark) erase() error { return nil }

func (witnessMark) disowns(string) bool { return false }
