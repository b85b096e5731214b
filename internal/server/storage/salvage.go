package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"
)

// A Salvage is what can be read from the directory of a stopped replica, or from a copy
// that was set aside. It needs a sound Store, and takes what it can from the Log.
// It writes nothing to the directory.
type Salvage struct {
	// Identity is zero if the directory's label cannot be read.
	Identity
	// Store is the Store as it was last made durable.
	Store *View
	// Warnings say, for an operator, what is wrong with the directory.
	Warnings []string

	root     folder
	incoming folder // has part of the data, if a crash has interrupted a Quarantine
	opts     Options
	lock     io.Closer
	db       *database
	log      logFragments
}

// OpenSalvage reads the directory at path. It fails with ErrDamaged only if the Store
// cannot be used, and otherwise as OpenDir does.
func OpenSalvage(path string, opts Options) (*Salvage, error) {
	opts = opts.withDefaults().fitDisk(path)
	opts.FS, opts.readOnly = unlockedFS{opts.FS}, true
	s := &Salvage{root: ownerOfIncoming(folder{opts.FS, path}), opts: opts}
	s.incoming = (&Dir{root: s.root}).incoming()
	if _, err := opts.FS.Stat(path); err != nil {
		return nil, err
	}
	var err error
	if s.lock, err = lockShared(s.root); err != nil {
		return nil, err
	}
	s.readMarkerFiles()
	if err := inOrder(s.readIdentity, s.openStore, s.readLog); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// ownerOfIncoming returns the data directory for which f is gathering a copy, or else f.
func ownerOfIncoming(f folder) folder {
	if owner := f.sub("..").sub(".."); (&Dir{root: owner}).incoming().path == f.join(".") {
		return owner
	}
	return f
}

// holderOf returns the folder in which a part of the data is.
func (s *Salvage) holderOf(name string) folder {
	if _, err := s.root.fs.Stat(s.incoming.join(name)); err == nil {
		return s.incoming
	}
	return s.root
}

// ReadIdentity says whose data the directory at path holds. It takes no lock.
func ReadIdentity(path string, opts Options) (Identity, error) {
	var label identityLabel
	err := folder{opts.withDefaults().FS, path}.readLabel(identityName, &label)
	return label.Identity, err
}

func (s *Salvage) warn(format string, args ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...))
}

// isUnreadable reports whether a file could not be read because it is corrupt, missing, or on a bad block.
func isUnreadable(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) }

func (s *Salvage) readIdentity() error {
	var label identityLabel
	err := s.holderOf(identityName).readLabel(identityName, &label)
	if isUnreadable(err) {
		s.warn("It is not known which cell or replica this is: %v.", err)
		return nil
	} else if err != nil {
		return err
	}
	s.Identity = label.Identity
	return (&Dir{root: s.root, id: label.Identity}).checkIdentity(label)
}

// readMarkerFiles passes on what the replica wrote down about its own trouble.
func (s *Salvage) readMarkerFiles() {
	if cause, err := s.holderOf(causeName).read(causeName); err == nil {
		s.warn("This copy was set aside because: %s.", bytes.TrimSpace(cause))
	}
	why, disputed, err := s.holderOf(disputeName).dispute()
	if err == nil && !disputed {
		why, disputed, err = s.holderOf(marksName).dispute()
	}
	if err != nil {
		s.warn("SUSPECT: It is not known whether this state was in dispute: %v.", err)
	} else if disputed {
		s.warn("SUSPECT: The replica halted because its state is in dispute: %s.", why)
	}
}

func (s *Salvage) openStore() error {
	var label liveStoreLabel
	err := s.holderOf(liveStoreName).readLabel(liveStoreName, &label)
	if isUnreadable(err) {
		label.ID, err = s.guessLiveStore(err)
	}
	if err != nil {
		return err
	}
	name := storeName(label.ID)
	if s.db, err = openDatabase(s.holderOf(name).sub(name), s.opts, false); err != nil {
		return err
	}
	if err := s.db.acquire(); err != nil {
		return err
	}
	s.Store, err = s.db.view()
	return err
}

// guessLiveStore stands in for a lost label. It chooses the oldest store, since a
// newer one may be a snapshot that had not arrived whole.
func (s *Salvage) guessLiveStore(cause error) (oldest uint64, err error) {
	names, err := s.root.list()
	if err != nil {
		return 0, err
	}
	moved, _ := s.incoming.list() // what cannot be listed cannot be used
	for _, name := range append(names, moved...) {
		if id, ok := parseStoreName(name); ok && (oldest == 0 || id < oldest) {
			oldest = id
		}
	}
	if oldest == 0 {
		return 0, fmt.Errorf("%s holds no replica's store", s.root.path)
	}
	s.warn("%s was taken for the store: %v.", storeName(oldest), cause)
	return oldest, nil
}

func (s *Salvage) readLog() error {
	holder := s.holderOf(logName)
	s.log.format = formatOfLog(holder)
	r := recovery{dir: holder.sub(logName), format: s.log.format}
	err := inOrder(r.list, r.readSecret, r.replay, r.trim)
	if errors.Is(err, os.ErrPermission) {
		return err
	}
	if err := s.log.read(r.dir); err != nil {
		return err
	}
	switch err = cmp.Or(err, s.log.readErr); {
	case err != nil:
		s.warn("The log cannot be read whole: %v.", err)
	case r.torn:
		s.warn("The log's last write is broken. Either a crash cut it short before it was acknowledged, or it has been damaged since.")
	}
	if s.log.lostEnd || s.log.continues {
		s.warn("MISSING: the log shows that more was written after the last entry that can be read. That may hold acknowledged writes.")
	}
	return nil
}

// EntriesAfter returns the most up-to-date consecutive entries in the Log that
// certainly follow the committed entry at index, which is of the given term.
func (s *Salvage) EntriesAfter(index, term uint64) []*raftpb.Entry { return s.log.after(index, term) }

// LastEntry returns the last entry written to the Log that can still be read,
// whether or not those before it can. It is nil if there is none.
func (s *Salvage) LastEntry() *raftpb.Entry { return s.log.last() }

func scanWithChanges(scan func(visit func(key, value []byte) error) error, changes []Record, visit func(key, value []byte) error) error {
	visitChange := func() error {
		change := changes[0]
		changes = changes[1:]
		if change.Delete {
			return nil
		}
		return visit(change.Key, change.Value)
	}
	err := scan(func(key, value []byte) error {
		for len(changes) > 0 && bytes.Compare(changes[0].Key, key) < 0 {
			if err := visitChange(); err != nil {
				return err
			}
		}
		if len(changes) > 0 && bytes.Equal(changes[0].Key, key) {
			return visitChange()
		}
		return visit(key, value)
	})
	for err == nil && len(changes) > 0 {
		err = visitChange()
	}
	return err
}

// Close releases the directory.
func (s *Salvage) Close() (err error) {
	if s.Store != nil {
		err = s.Store.Close()
	}
	if s.db != nil {
		err = errors.Join(err, s.db.close())
	}
	return errors.Join(err, s.lock.Close())
}
