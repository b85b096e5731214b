package pb

import (
	"fmt"
	"strconv"
)

// CellID returns a cell's id as operators see it.
func CellID(id uint64) string { return fmt.Sprintf("%016x", id) }

// ParseCellID undoes CellID. It returns zero, which is no cell's id, for any other text.
func ParseCellID(text string) uint64 {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil {
		return 0
	}
	return id
}
