// Package upgrade tests P12 on real processes: a cell under load is taken from
// the shipped program to a later one and back, a replica at a time.
//
// The later programs are built from the same source with patches in the
// compiler's overlay, so the shipped one has no switch that pretends to be them.
package upgrade
