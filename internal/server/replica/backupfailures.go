package replica

import "sync"

// maxBackupFailures is how many are remembered. A caller asks about its own at once.
const maxBackupFailures = 32

// backupFailures holds why the last few backups were cut short. Their own connections
// cannot say, since a slow reader has filled them. It is safe for concurrent use.
type backupFailures struct {
	mu     sync.Mutex
	recent []backupFailure // oldest first
}

type backupFailure struct {
	id    uint64
	cause error
}

func (f *backupFailures) add(id uint64, cause error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent = append(f.recent, backupFailure{id, cause})
	f.recent = f.recent[max(len(f.recent)-maxBackupFailures, 0):]
}

// cause returns the first that was added for a backup, or "" if there is none.
func (f *backupFailures) cause(id uint64) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, failure := range f.recent {
		if failure.id == id {
			return failure.cause.Error()
		}
	}
	return ""
}
