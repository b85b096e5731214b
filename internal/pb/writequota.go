package pb

import (
	"errors"
	"strings"
)

// IsOverWriteQuota reports whether a change was refused for its principal's rate of writes. Every limit has the one code, so it goes by the words.
func IsOverWriteQuota(err error) bool {
	return errors.Is(err, &Error{Code: Code_LIMIT}) && strings.Contains(err.Error(), " writes a second; ")
}
