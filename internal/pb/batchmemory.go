package pb

// keptItems is the most commands, or interests, for which a BatchMemory keeps room.
const keptItems = 2048

// A BatchMemory has room for the commands of a log entry, with their changes, transactions and first operations, and for its
// new interests. Those are good only until it is next used. Anybody may keep their other parts. The zero BatchMemory is ready.
type BatchMemory struct {
	commands  room[commandMemory]
	interests room[Interest]
}

type commandMemory struct {
	command Command
	change  changeMemory
}

// A room has the items that were last handed out. The rest of its capacity is zero.
type room[T any] []T

// renew returns so many zero items, in place of those.
func (r *room[T]) renew(n int) []T {
	clear(*r)
	switch {
	case n > keptItems:
		*r = (*r)[:0]
		return make([]T, n)
	case n > cap(*r):
		*r = make([]T, min(2*n, keptItems))
	}
	*r = (*r)[:n]
	return *r
}
