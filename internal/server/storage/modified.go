package storage

import "time"

// LogModified returns when the log's files were last written, or zero if that cannot be told. Opening the log writes to them.
func (d *Dir) LogModified() (latest time.Time) {
	log := d.root.sub(logName)
	names, _ := log.list() // OpenLog reports any trouble
	for _, name := range names {
		if info, err := log.fs.Stat(log.join(name)); err == nil && info.ModTime().After(latest) {
			latest = info.ModTime()
		}
	}
	return latest
}
