package admin

// A backup cannot know of the restores that came after it. But their data directories
// often lie beside the new one, and then show that an incarnation has been used (P3).

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/core/state"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/server/storage"
)

// neighbours returns the directories beside cfg.Dir that hold earlier cells of its line, with those cells' names.
// It goes by the names to tell which are related.
func neighbours(cfg replica.Config, backupsCell string, opts storage.Options) (map[string]string, error) {
	own, err := filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, err
	}
	cells := map[string]string{}
	entries, err := os.ReadDir(filepath.Dir(own)) // it need not exist yet
	if storage.IsShortage(err) {
		return nil, err
	}
	for _, entry := range entries {
		dir := filepath.Join(filepath.Dir(own), entry.Name())
		id, err := storage.ReadIdentity(dir, opts)
		if storage.IsShortage(err) {
			return nil, err
		}
		if err != nil || id.Cell == cfg.Cell { // a fellow founder may be about to start, and must not find its directory locked
			continue
		}
		if stem(id.Cell) == stem(cfg.Cell) || stem(id.Cell) == stem(backupsCell) {
			cells[dir] = id.Cell
		}
	}
	return cells, nil
}

// checkNeighbours fails if one is an earlier restore whose incarnation is not below the given one.
// It passes over a directory that is damaged or in use.
func checkNeighbours(cells map[string]string, incarnation uint64, opts storage.Options) error {
	for _, dir := range slices.Sorted(maps.Keys(cells)) {
		stored, err := readIncarnation(dir, opts)
		if storage.IsShortage(err) {
			return fmt.Errorf("cannot see which incarnation %s has: %w", dir, err)
		}
		if stored >= incarnation {
			return fmt.Errorf("%s holds cell %q of incarnation %d; give a higher --incarnation to every founder, or sequencers would go backwards", dir, cells[dir], stored)
		}
	}
	return nil
}

// formerAddrs returns where the backup's members were, and those of the cells
// that its neighbours replaced. Those that the new cell keeps are among them, since it may yet leave them.
func formerAddrs(backup Summary, neighbours map[string]string, opts storage.Options) (addrs []string, err error) {
	for _, m := range backup.members() {
		addrs = append(addrs, m.Addr)
	}
	for dir := range neighbours {
		earlier, err := storage.ReadFormerAddrs(dir, opts)
		if storage.IsShortage(err) { // damage there must not stop a restore
			return nil, err
		}
		addrs = append(addrs, earlier...)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs), nil
}

// stem returns what the names prod, prod2 and prod.3 have in common.
func stem(cell string) string { return strings.TrimRight(cell, ".-_0123456789") }

// readIncarnation returns zero for a store that cannot be read. It fails only if the directory cannot be opened.
func readIncarnation(dir string, opts storage.Options) (uint64, error) {
	source, err := storage.OpenSalvage(dir, opts)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	st, enough := state.New(), errors.New("the first record has the revision")
	_ = source.Store.Scan(func(key, value []byte) error { return errors.Join(st.Restore(key, value), enough) })
	return st.Incarnation(), nil
}
