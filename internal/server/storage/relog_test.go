package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestCheckFindsNothingInALogThatIsBeingWritten(t *testing.T) {
	script, opts := newLogScript(1, 3000), testOptions(newLogDisk())
	opts.InlineMaintenance = false
	for range 5 {
		l, written := script.reopen(t, opts), make(chan error, 1)
		go func() { written <- errors.Join(script.run(l, 1000), l.Close()) }()
		for done := false; !done; {
			done = len(written) > 0
			if err := l.Check(t.Context()); err != nil {
				t.Error(err)
			}
		}
		check(<-written)
	}
}

func TestCheckFindsWhatWouldCostAStartItsLog(t *testing.T) {
	script, disk := newLogScript(2, 3000), newLogDisk()
	l := script.reopen(t, testOptions(disk))
	check(script.run(l, 100))
	defer l.Close()
	expect := func(file string, offset int) {
		got, err := recoverLog(afterPowerCut(disk.mem))
		if isLost := err != nil || !sameLog(*got, script.now()); isLost && !errors.Is(l.Check(t.Context()), ErrDamaged) {
			t.Fatalf("the check missed damage to %s at %d", file, offset)
		}
	}
	for _, file := range filesIn(disk, logName) {
		data := readFile(disk, file)
		for offset := 0; offset < len(data); offset += 997 {
			flipBit(disk, file, offset)
			check(l.recycler.dir.sync())
			expect(file, offset)
			writeFile(disk, file, data)
		}
		check(errors.Join(disk.Remove(file), l.recycler.dir.sync()))
		expect(file, -1)
		writeFile(disk, file, data)
	}
}

func TestRewrittenLogIsNeverShorterWhereverThePowerIsCut(t *testing.T) {
	for seed := range uint64(20) {
		script, disk := newLogScript(seed, 3000), newLogDisk()
		l := script.reopen(t, testOptions(disk))
		check(errors.Join(script.run(l, 100), l.Close()))
		old := script.now()
		next := old
		if n := len(old.Entries) / 2; n > 0 {
			next.BaseIndex, next.BaseTerm, next.Entries = old.Entries[n-1].GetIndex(), old.Entries[n-1].GetTerm(), old.Entries[n:]
			if l.Rewrite(next.BaseIndex, old.Entries[:len(old.Entries)-1]) == nil {
				t.Fatal("it was rewritten without its last entry")
			}
		}
		script.allowed = append(script.allowed, next)
		disk.cutPowerAtEverySync(func(mem *vfs.MemFS) {
			if got, err := recoverLog(mem); !errors.Is(err, ErrDamaged) {
				script.expect(t, must(got, err))
			}
		})
		check(l.Rewrite(next.BaseIndex, old.Entries))

		script.allowed = []Recovered{next}
		left := afterPowerCut(disk.mem)
		l = script.reopen(t, testOptions(left))
		check(errors.Join(script.run(l, 50), l.Close()))
		script.expect(t, must(recoverLog(left)))
	}
}
