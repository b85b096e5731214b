//go:build !(linux && amd64)

package crash

// CloseSocketsFirst does nothing here: see exit_linux_amd64.go.
func CloseSocketsFirst() (stop func(), err error) { return func() {}, nil }
