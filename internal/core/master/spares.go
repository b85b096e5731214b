package master

// maxSpares is more than the entries in flight usually need.
const maxSpares = 4096

// spares keeps objects that each change needs for a moment. New memory is in none of the processor's caches, and these are.
type spares[T any] []*T

// take returns a zero T.
func (s *spares[T]) take() *T {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	spare := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return spare
}

// keep takes one that will not be used again.
func (s *spares[T]) keep(spare *T) {
	if len(*s) < maxSpares {
		var zero T
		*spare = zero
		*s = append(*s, spare)
	}
}
