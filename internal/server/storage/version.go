package storage

import "fmt"

// RaiseVersion durably states a higher cell version in the directory's label, so that
// a program which does not support it refuses the directory unopened (V2). Call it
// before anything of that version is saved or installed. It does nothing if the label
// states that version or a higher one, and may be called while the Log and Store are in use.
func (d *Dir) RaiseVersion(to uint32) error {
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	if to <= d.version {
		return nil
	}
	err := inOrder(
		func() error { return d.writeTempIdentityAt(to, d.owner) },
		func() error { return d.root.commitLabel(identityName) },
	)
	if err != nil {
		return fmt.Errorf("state cell version %d in %s: %w", to, d.root.join(identityName), err)
	}
	d.version = to
	return nil
}

// Version returns the cell version that the directory's label states.
func (d *Dir) Version() uint32 {
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	return d.version
}
