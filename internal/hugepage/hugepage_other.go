//go:build !linux

package hugepage

import "context"

// Keep does nothing: only Linux is asked.
func Keep(context.Context) {}
