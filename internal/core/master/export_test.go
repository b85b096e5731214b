package master

import "github.com/tallowmere/bastion/internal/core/state"

// FitsByDefault reports whether a principal that is alone in a cell, and weighs so much, may still cache more.
func FitsByDefault(weight int) bool {
	return newSessionMemory(defaultSessionMemory).hasRoom(state.Memory{Cell: weight, Principal: weight}, toCache)
}

// SetPacedFanoutMax says how many cachers may be told apart from their renewals.
func (m *Master) SetPacedFanoutMax(n int) { m.invalidator.fanouts.maxCachers = n }
