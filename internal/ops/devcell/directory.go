package devcell

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/tallowmere/bastion/internal/server/replica"
)

const (
	defaultReplicas = 5
	defaultPort     = 7400
	identityFile    = "identity"
)

// identity is what stays the same from one start of a directory to the next.
// The name is random so that no disk or client of another dev cell fits this one.
type identity struct {
	Name     string `json:"name"`
	Replicas int    `json:"replicas"`
	Port     int    `json:"port"` // the replicas' addresses are in their log
	BadDisks *int   `json:"bad_disks,omitempty"`
}

func (cfg Config) dataDir() string { return filepath.Join(cfg.Dir, "data") }

// lockDir claims dir until the file is closed or this process dies.
func lockDir(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = f.Close()
		return nil, fmt.Errorf("%s is in use by another bastion dev (%w); stop that one, or choose another --dir", dir, err)
	}
	return f, nil
}

// loadIdentity returns the directory's cell, or else a new one that is yet to be founded.
func loadIdentity(cfg Config) (id identity, founded bool, err error) {
	if _, err := os.Stat(cfg.dataDir()); errors.Is(err, fs.ErrNotExist) {
		name := "dev-" + strings.ToLower(rand.Text()[:8])
		return identity{name, cmp.Or(cfg.Replicas, defaultReplicas), cmp.Or(cfg.Port, defaultPort), cfg.BadDisks}, false, nil
	}
	text, err := os.ReadFile(filepath.Join(cfg.dataDir(), identityFile))
	if err == nil {
		err = json.Unmarshal(text, &id)
	}
	if err != nil {
		return id, false, fmt.Errorf("%s is not the data of a dev cell (%w); choose another --dir", cfg.dataDir(), err)
	}
	if cmp.Or(cfg.Replicas, id.Replicas) != id.Replicas {
		return id, false, fmt.Errorf("the cell in %s was made with --replicas %d; leave that flag out, or choose another --dir", cfg.Dir, id.Replicas)
	}
	if cfg.BadDisks != nil && (id.BadDisks == nil || *id.BadDisks != *cfg.BadDisks) {
		return id, false, fmt.Errorf("the cell in %s was not made with --bad-disks %d; leave that flag out, or choose another --dir", cfg.Dir, *cfg.BadDisks)
	}
	id.Port = cmp.Or(cfg.Port, id.Port)
	return id, true, nil
}

// bootstrap formats all the disks aside, and moves them into place in one step. So
// an interrupted founding is simply done again, and a finished one never is,
// whatever becomes of a replica's disk later (P7).
func bootstrap(cfg Config, id identity) error {
	aside := filepath.Join(cfg.Dir, ".founding")
	if err := errors.Join(os.RemoveAll(aside), os.Mkdir(aside, 0o750)); err != nil {
		return err
	}
	members := id.members()
	for _, m := range members {
		disk := replica.Config{Cell: id.Name, Name: m.Name, Members: members, Dir: filepath.Join(aside, m.Name), Logger: cfg.Logger, BadDisks: id.BadDisks}
		if err := replica.Found(disk); err != nil {
			return err
		}
	}
	if err := writeJSON(filepath.Join(aside, identityFile), id); err != nil {
		return err
	}
	return renameDurably(aside, cfg.dataDir())
}

// writeJSON never lets a reader see half a file.
func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(text, '\n'), 0o600); err != nil {
		return err
	}
	return renameDurably(path+".tmp", path)
}

func renameDurably(from, to string) error {
	if err := syncPath(from); err != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncPath(filepath.Dir(to))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
