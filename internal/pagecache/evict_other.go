//go:build !linux

package pagecache

// Evict does nothing. Only Linux is known to keep what it could not write as if it had.
func Evict(uintptr) (gone bool, err error) { return true, nil }

// Bypass does nothing, so reads may come from the cache.
func Bypass(uintptr) error { return nil }

// Load does nothing, since Evict has dropped nothing.
func Load(uintptr, int) {}

// ReadIfCached reads nothing, since it cannot tell what is cached.
func ReadIfCached(uintptr, []byte, int64) bool { return false }

func startWriteBack(uintptr) error { return nil }
