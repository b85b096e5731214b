package master

import "github.com/tallowmere/bastion/internal/state"

// FitsByDefault reports whether a principal that is alone in a cell, and weighs so much, may still cache more.
func FitsByDefault(weight int) bool {
	return newSessionMemory(defaultSessionMemory).hasRoom(state.Memory{Cell: weight, Principal: weight}, toCache)
}

// SetThrong says how many cachers may be told apart from their renewals.
func (m *Master) SetThrong(n int) { m.crowds.throng = n }
