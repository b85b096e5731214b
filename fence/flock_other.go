//go:build !unix

package fence

import (
	"errors"
	"os"
)

// lockFile fails, so that only Checked guards can be had here.
func lockFile(*os.File) error { return errors.ErrUnsupported }

func unlockFile(*os.File) error { return nil }

func lockRecords(*os.File) error { return errors.ErrUnsupported }
