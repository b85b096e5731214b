package storage

import (
	"errors"
	"slices"
	"strings"
)

// These bound the work of Ranges, however unevenly the keys divide.
const (
	maxRanges     = 4096
	minRangeBytes = 256 << 10
)

// A Range is the keys from one on and before another. An empty To is no bound.
type Range struct{ From, To string }

func (r Range) bounds() (lower, upper []byte) {
	lower = append([]byte{recordPrefix}, r.From...)
	if r.To == "" {
		return lower, []byte{recordPrefix + 1}
	}
	return lower, append([]byte{recordPrefix}, r.To...)
}

// Position returns that of the latest Save or Install.
func (s *Store) Position() (Position, error) {
	view, err := s.View()
	if err != nil {
		return Position{}, err
	}
	return view.Position, view.Close()
}

// ScanRange is View.Scan for a range of the latest Save or Install. Many may run at once.
func (s *Store) ScanRange(r Range, visit func(key, value []byte) error) error {
	view, err := s.View()
	if err != nil {
		return err
	}
	view.iter.SetBounds(r.bounds())
	return errors.Join(view.Scan(visit), view.Close())
}

// Ranges divides a range, in order, into some of which none has much more than an nth of its bytes.
func (s *Store) Ranges(whole Range, n int) ([]Range, error) {
	view, err := s.View()
	if err != nil {
		return nil, err
	}
	total, err := view.db.pebble.EstimateDiskUsage(whole.bounds())
	ranges, bytes := []Range{whole}, max(total/uint64(n), minRangeBytes)
	for i := 0; i < len(ranges) && len(ranges) < maxRanges && err == nil; {
		var middle string
		if middle, err = view.divide(ranges[i], bytes); middle == "" {
			i++
			continue
		}
		ranges = append(ranges, Range{middle, ranges[i].To})
		ranges[i].To = middle
	}
	slices.SortFunc(ranges, func(a, b Range) int { return strings.Compare(a.From, b.From) })
	return ranges, errors.Join(view.db.fail(err), view.Close())
}

// divide returns a key that has records of a range on both sides, or "" if the range is small enough.
// It goes by the first byte in which those records differ.
func (v *View) divide(r Range, bytes uint64) (string, error) {
	size, err := v.db.pebble.EstimateDiskUsage(r.bounds())
	if err != nil || size <= bytes {
		return "", err
	}
	v.iter.SetBounds(r.bounds())
	if !v.iter.First() {
		return "", v.iter.Error()
	}
	first := string(v.iter.Key()[1:])
	if !v.iter.Last() {
		return "", v.iter.Error()
	}
	for i, high := range v.iter.Key()[1:] {
		if i == len(first) {
			return first + "\x00", nil
		}
		if low := first[i]; low != high {
			return first[:i] + string([]byte{high - (high-low)/2}), nil
		}
	}
	return "", nil
}
