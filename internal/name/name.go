// Package name defines paths, and the names under which answers are cached.
//
// A path names a node. Two things can be read of it, and each has a name: the
// node itself goes by its path, and its listing by its path and a slash.
package name

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Root is the path of the directory that always exists.
const Root = "/"

// Limits on a path.
const (
	MaxPath      = 1024
	MaxComponent = 255
	MaxDepth     = 32
	// MaxLongPath is the limit on the path of a ZooKeeper node, and on each of its components.
	MaxLongPath = 8 << 10
)

// maxQuoted is how much of a bad path an error repeats.
const maxQuoted = 60

// Check says what is wrong with a path, if anything.
func Check(path string) error { return checkWithin(path, MaxPath, MaxComponent) }

// CheckLong is Check for a path that may be a ZooKeeper node's.
func CheckLong(path string) error { return checkWithin(path, MaxLongPath, MaxLongPath) }

func checkWithin(path string, maxPath, maxComponent int) error {
	if plain(path) {
		return nil
	}
	err := check(path, maxPath, maxComponent)
	switch {
	case err == nil:
		return nil
	case utf8.RuneCountInString(path) > maxQuoted:
		return fmt.Errorf("path %.*q... %w", maxQuoted, path, err)
	}
	return fmt.Errorf("path %q %w", path, err)
}

// plain vouches in one pass for the usual path: short, in ASCII, and with no
// part that begins with a dot. The master checks that of every request.
func plain(path string) bool {
	if path == "" || len(path) > MaxComponent || path[0] != '/' || path[len(path)-1] == '/' {
		return false
	}
	depth := 0
	for i := range len(path) {
		switch c := path[i]; {
		case c == '/':
			if depth++; path[i+1] == '/' || path[i+1] == '.' {
				return false
			}
		case c < ' ' || c > '~':
			return false
		}
	}
	return depth <= MaxDepth
}

func check(path string, maxPath, maxComponent int) error {
	switch {
	case path == Root:
		return nil
	case len(path) > maxPath:
		return fmt.Errorf("is longer than %d bytes", maxPath)
	case !strings.HasPrefix(path, "/"):
		return errors.New("must begin with a slash")
	case !utf8.ValidString(path):
		return errors.New("must be UTF-8")
	case strings.ContainsFunc(path, unicode.IsControl):
		return errors.New("must not hold control characters")
	case strings.Count(path, "/") > MaxDepth:
		return fmt.Errorf("is more than %d levels deep", MaxDepth)
	}
	for part := range strings.SplitSeq(path[1:], "/") {
		switch {
		case part == "":
			return errors.New("must not end with a slash or hold two in a row")
		case part == "." || part == "..":
			return errors.New(`must not hold "." or ".."`)
		case len(part) > maxComponent:
			return fmt.Errorf("has a part longer than %d bytes", maxComponent)
		}
	}
	return nil
}

// Split parts a path other than Root into its parent and its last component.
func Split(path string) (dir, base string) {
	i := strings.LastIndexByte(path, '/')
	return path[:max(i, 1)], path[i+1:]
}

// FirstChild makes, after a directory's path, a valid path before which none of its children sorts.
const FirstChild = "/ "

// IsWithin reports whether a path is that of a subtree's root, or of a node below it.
func IsWithin(path, root string) bool {
	rest, ok := strings.CutPrefix(path, root)
	return ok && (rest == "" || rest[0] == '/' || root == Root)
}

// Listing returns the name of a path's listing.
func Listing(path string) string { return path + "/" }

// Parse returns the path that a name speaks of, and whether it is the listing.
func Parse(name string) (path string, listing bool) {
	if name == Root {
		return name, false
	}
	return strings.CutSuffix(name, "/")
}
