package admin

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/server/replica"
	"github.com/tallowmere/bastion/internal/test/expect"
	"github.com/tallowmere/bastion/internal/test/testcell"
)

// manyNodes returns the stopped replica of a cell of one. Each file has been written in two of its tables, and its log has one more.
func manyNodes(ctx context.Context, t *testing.T) crashed {
	return manyNodesAnd(ctx, t, func(*bastion.Client, string) {})
}

// manyNodesAnd is manyNodes with more changes, which are only in the log.
func manyNodesAnd(ctx context.Context, t *testing.T, change func(c *bastion.Client, addrs string)) crashed {
	cell := expect.That(testcell.Start(1, replica.Config{})).OK(t)
	defer func() { must(t, cell.Close()) }()
	c := expect.That(bastion.Dial(ctx, cell.Addrs())).OK(t)
	defer func() { must(t, c.Close()) }()
	result := crashed{cfg: cell.Configs[0], files: map[string]string{}}
	for _, age := range []string{"older", "newer"} {
		for dir := range 40 {
			var ops []bastion.Op
			for file := range 25 {
				path := fmt.Sprintf("/d%02d/f%02d", dir, file)
				result.files[path] = fmt.Sprintf("%-100s", age+path)
				ops = append(ops, bastion.OpWrite(path, []byte(result.files[path]), bastion.Parents()))
			}
			expect.That(c.Commit(ctx, ops...)).OK(t)
		}
		_, err := Cell{Addrs: cell.Addrs()}.Backup(ctx, ctx, filepath.Join(t.TempDir(), "backup")) // which waits for the store
		must(t, errors.Join(err, cell.Replicas[0].Close()))
		result.cfg.Dir = filepath.Join(t.TempDir(), "data")
		must(t, errors.Join(os.CopyFS(result.cfg.Dir, os.DirFS(cell.Configs[0].Dir)), cell.Restart(0)))
	}
	change(c, cell.Addrs())
	result.files["/logged"] = "last"
	write(ctx, t, c, "/logged", "last")
	log := filepath.Join(result.cfg.Dir, "raft-log")
	must(t, errors.Join(cell.Replicas[0].Close(), os.RemoveAll(log), os.CopyFS(log, os.DirFS(filepath.Join(cell.Configs[0].Dir, "raft-log"))), cell.Restart(0)))
	return result
}

// spoil overwrites so many bytes of a table, from where it has some text.
func (c crashed) spoil(t *testing.T, text string, count int) {
	for path, data := range c.storeFiles(t, "*.sst") {
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			clear(data[at : at+count])
			must(t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	t.Fatalf("no table has %q", text)
}

func TestSalvageLosesOnlyTheNodesOfADamagedBlockAndSaysWhich(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk, backup := manyNodes(ctx, t), filepath.Join(t.TempDir(), "backup")
	disk.spoil(t, "newer/d20/f10", 64)
	result := expect.That(SalvageSoundFiles(ctx, disk.cfg.Dir, backup, nil)).OK(t)
	said := strings.Join(result.Warnings, "\n")
	gap := regexp.MustCompile(`MISSING: any of the nodes whose paths sort from "(.*)" to "(.*)"`).FindStringSubmatch(said)
	if gap == nil {
		t.Fatalf("it says %q", said)
	}

	c, _ := startRestored(ctx, t, backup)
	var lost []string
	for path, want := range disk.files {
		switch f, err := c.Fetch(ctx, path); {
		case errors.Is(err, bastion.ErrNotFound) && gap[1] <= path && path <= gap[2]:
			lost = append(lost, path)
		case err != nil || f.Data != want:
			t.Errorf("%s has %.20q (%v), and the salvage said %q", path, f.Data, err, said)
		}
	}
	const mostInABlock = 16 << 10 / 100
	if !slices.Contains(lost, "/d20/f10") || len(lost) > mostInABlock {
		t.Errorf("it has lost %d files: %q", len(lost), said)
	}
}

func TestSalvageLosesNothingToOneWrongByteOfABlockOfNodes(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk, backup := manyNodes(ctx, t), filepath.Join(t.TempDir(), "backup")
	disk.spoil(t, "newer/d20/f10", 1)
	if result := expect.That(SalvageSoundFiles(ctx, disk.cfg.Dir, backup, nil)).OK(t); len(result.Warnings) > 0 {
		t.Errorf("it warns %q", result.Warnings)
	}
	c, _ := startRestored(ctx, t, backup)
	expectFiles(ctx, t, c, disk.files)
}

// The first block of a table has the store's position, too.
func TestSalvageLosesNothingToABlockWhoseRecordsHaveAllBeenReplaced(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk, backup := manyNodes(ctx, t), filepath.Join(t.TempDir(), "backup")
	disk.spoil(t, "older/d00/f00", 64)
	expect.That(SalvageSoundFiles(ctx, disk.cfg.Dir, backup, nil)).OK(t)
	c, _ := startRestored(ctx, t, backup)
	expectFiles(ctx, t, c, disk.files)
}

func TestSalvageLosesNothingToTheLastSectorOfEveryTable(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(context.Context, *testing.T) crashed{"many nodes": manyNodes, "large files": crash} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := withLongTimeout(t)
			disk, backup := stop(ctx, t), filepath.Join(t.TempDir(), "backup")
			for path, data := range disk.storeFiles(t, "*.sst") {
				clear(data[len(data)-512:])
				must(t, os.WriteFile(path, data, 0o600))
			}
			if result := expect.That(SalvageSoundFiles(ctx, disk.cfg.Dir, backup, nil)).OK(t); len(result.LeftOut) > 0 {
				t.Errorf("it left out %v", result.LeftOut)
			}
			c, _ := startRestored(ctx, t, backup)
			expectFiles(ctx, t, c, disk.files)
		})
	}
}

// garbleLikeOneByte changes a sector so that its block's checksum is wrong by just one byte.
func garbleLikeOneByte(sector []byte, seed uint64) {
	change := make([]byte, len(sector)-crc32.Size)
	random := rand.New(rand.NewPCG(seed, 0))
	for i := range change {
		change[i] = byte(random.Uint32())
	}
	change = binary.LittleEndian.AppendUint32(change, ^crc32.Update(^uint32(0), crc32.MakeTable(crc32.Castagnoli), change))
	change[7] ^= 0x55
	for i := range sector {
		sector[i] ^= change[i]
	}
}

func TestSalvageSurvivesGarbageThatPassesForOneWrongByte(t *testing.T) {
	t.Parallel()
	ctx := withLongTimeout(t)
	disk, backup := manyNodes(ctx, t), filepath.Join(t.TempDir(), "backup")
	for path, sound := range disk.storeFiles(t, "*.sst") {
		from := bytes.Index(sound, []byte("newer/d20/f10"))
		for at := from; from >= 0 && at < from+20_000; at += 700 {
			data := bytes.Clone(sound)
			garbleLikeOneByte(data[at:at+512], uint64(at))
			must(t, os.WriteFile(path, data, 0o600))
			result, err := SalvageSoundFiles(ctx, disk.cfg.Dir, backup, nil)
			if err != nil || !strings.Contains(strings.Join(result.Warnings, ""), "MISSING") {
				t.Errorf("with garbage at %d it warns %q, and fails with %v", at, result.Warnings, err)
			}
		}
		must(t, os.WriteFile(path, sound, 0o600))
	}
}

func TestSalvageKeepsLaterSessionsWritesAfterAChangeHasFaredOtherwise(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]bastion.Op{"fails": bastion.OpDelete("/d20/f10"), "succeeds": bastion.OpCreate("/d20/f10", nil)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := withLongTimeout(t)
			disk := manyNodesAnd(ctx, t, func(c *bastion.Client, addrs string) {
				_, _ = c.Commit(ctx, first) // one of the two fails
				later := expect.That(bastion.Dial(ctx, addrs)).OK(t)
				write(ctx, t, later, "/d39/f00", "later")
				must(t, later.Close())
			})
			disk.spoil(t, "newer/d20/f10", 64)
			backup := filepath.Join(t.TempDir(), "backup")
			said := expect.That(SalvageSoundFiles(ctx, disk.cfg.Dir, backup, nil)).OK(t).Warnings
			if name == "fails" && !strings.Contains(strings.Join(said, ""), `change to "/d20/f10" failed`) {
				t.Errorf("it says %q", said)
			}
			c, _ := startRestored(ctx, t, backup)
			if f := expect.That(c.Fetch(ctx, "/d39/f00")).OK(t); f.Data != "later" {
				t.Errorf("the file has %.20q", f.Data)
			}
		})
	}
}
