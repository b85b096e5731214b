package testcell

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/bastion/internal/server/storage"
)

// AppendEntry adds an entry to the logs of a stopped cell, as its last master might have,
// and returns the entry's index. data is what the state is given to apply. The logs must
// differ only in length; the shorter ones are first brought level.
func AppendEntry(dirs []string, data []byte) (index uint64, err error) {
	var longest []*raftpb.Entry
	for _, dir := range dirs {
		err := withLog(dir, func(_ *storage.Log, held *storage.Recovered) error {
			if last := held.BaseIndex + uint64(len(held.Entries)); last > index {
				index, longest = last, held.Entries
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	const tagData = 1 // marks an entry as the state's, and not consensus's own
	index++
	longest = append(longest, &raftpb.Entry{Index: &index, Term: longest[len(longest)-1].Term, Data: append([]byte{tagData}, data...)})
	for _, dir := range dirs {
		err = errors.Join(err, withLog(dir, func(log *storage.Log, held *storage.Recovered) error {
			lacking := index - held.BaseIndex - uint64(len(held.Entries))
			return log.Append(nil, longest[uint64(len(longest))-lacking:], nil)
		}))
	}
	return index, err
}

func withLog(path string, use func(*storage.Log, *storage.Recovered) error) error {
	found, err := storage.OpenSalvage(path, storage.Options{})
	if err != nil {
		return err
	}
	if err := found.Close(); err != nil {
		return err
	}
	dir, err := storage.OpenDir(path, found.Identity, storage.Options{})
	if err != nil {
		return err
	}
	log, held, err := dir.OpenLog()
	if err == nil {
		err = errors.Join(use(log, held), log.Close())
	}
	return errors.Join(err, dir.Close())
}
