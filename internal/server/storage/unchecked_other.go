//go:build !linux

package storage

import "log/slog"

// checkAllocation finds nothing. Only Linux's ext4 is known to be mounted unchecked after a crash.
func checkAllocation(string, *slog.Logger) error { return nil }
