package trust

import (
	"os"
	"path/filepath"
)

// AbsolutePath is filepath.Abs, but a path that begins with .. keeps its meaning if the working directory was reached by a link.
func AbsolutePath(path string) (string, error) {
	if filepath.IsAbs(path) {
		return path, nil
	}
	here, err := os.Getwd()
	if err == nil {
		here, err = filepath.EvalSymlinks(here)
	}
	return filepath.Join(here, path), err
}

// directoryAdvice says what to do about a directory that holds no credentials.
func directoryAdvice(dir string) string {
	exists := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return "name the directory that holds this file"
	}
	if exists("authority") || filepath.Base(dir) == "authority" {
		return "name one holder's directory, such as admin, which is beside the authority's"
	}
	return "'bastion certs' makes them"
}
