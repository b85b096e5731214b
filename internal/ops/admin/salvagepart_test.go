package admin

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// storeFiles returns the contents of those that match a pattern, by their paths.
func (c crashed) storeFiles(t *testing.T, pattern string) map[string][]byte {
	paths, err := filepath.Glob(filepath.Join(c.cfg.Dir, "store-*", pattern))
	must(t, err)
	files := map[string][]byte{}
	for _, path := range paths {
		files[path], err = os.ReadFile(path)
		must(t, err)
	}
	return files
}

func TestSalvageLeavesOutOnlyTheFilesThatAreLostAndNamesThem(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(path string, data []byte) error{
		"altered": func(path string, data []byte) error {
			return os.WriteFile(path, bytes.ReplaceAll(data, []byte("old"), []byte("OLD")), 0o600)
		},
		"missing": func(path string, _ []byte) error { return os.Remove(path) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := withLongTimeout(t)
			disk, backup := crash(ctx, t), filepath.Join(t.TempDir(), "backup")
			for path, data := range disk.storeFiles(t, "*.blob") {
				must(t, damage(path, data))
			}
			before := describeTree(t, disk.cfg.Dir)
			if _, err := Salvage(ctx, disk.cfg.Dir, 0, backup, nil); !errors.Is(err, storage.ErrDamaged) {
				t.Fatalf("a salvage that may leave nothing out gave %v", err)
			}
			result, err := SalvageSoundFiles(ctx, disk.cfg.Dir, backup, nil)
			if must(t, err); !slices.Equal(result.LeftOut, []LostFile{{Path: "/kept"}}) { // the log replaces or deletes the other two
				t.Errorf("it left out %v", result.LeftOut)
			}
			if !maps.Equal(before, describeTree(t, disk.cfg.Dir)) {
				t.Error("the directory was changed")
			}
			c, _ := startRestored(ctx, t, backup)
			delete(disk.files, "/kept")
			expectFiles(ctx, t, c, disk.files)
			expectAbsent(ctx, t, c, "/kept")
			expectAbsent(ctx, t, c, "/removed")
		})
	}
}

func TestSalvageOfSoundFilesIsRightWhereverABitFlips(t *testing.T) {
	t.Parallel()
	const stride = 61
	disk, backup := crash(withLongTimeout(t), t), filepath.Join(t.TempDir(), "backup")
	files := disk.storeFiles(t, "*.blob")
	maps.Copy(files, disk.storeFiles(t, "*.sst"))
	for path, sound := range files {
		for at := 0; at < len(sound); at += stride {
			flipped := bytes.Clone(sound)
			flipped[at] ^= 1
			must(t, os.WriteFile(path, flipped, 0o600))
			result, err := SalvageSoundFiles(t.Context(), disk.cfg.Dir, backup, nil)
			if errors.Is(err, storage.ErrDamaged) && filepath.Ext(path) == ".sst" { // which has the nodes too
				continue
			}
			must(t, err)
			records := recordsOf(t, backup)
			for _, file := range []string{"/kept", "/changed", "/added"} {
				want := disk.files[file]
				if slices.Contains(result.LeftOut, LostFile{Path: file}) {
					want = ""
				}
				if got := records[state.FirstContentsKey+file]; got != want {
					t.Fatalf("with byte %d of %s altered it left out %v, and %s has %.20q", at, path, result.LeftOut, file, got)
				}
			}
		}
		must(t, os.WriteFile(path, sound, 0o600))
	}
}

func recordsOf(t *testing.T, backup string) map[string]string {
	data, err := os.ReadFile(backup)
	must(t, err)
	records := map[string]string{}
	_, err = read(bytes.NewReader(data), func(key, value []byte) error {
		records[string(key)] = string(value)
		return nil
	})
	must(t, err)
	return records
}
