package web

import "github.com/tallowmere/bastion"

// A Directory is a listing in the JSON form that the HTTP port and the command line
// share. Scripts rely on its keys: add to them, but do not rename them.
type Directory struct {
	Path    string  `json:"path"`
	Entries []Entry `json:"entries"`
}

// NewDirectory returns an empty listing, whose entries encode as [] and not as null.
func NewDirectory(path string) *Directory { return &Directory{Path: path, Entries: []Entry{}} }

// Add appends an entry.
func (d *Directory) Add(e bastion.Entry) {
	d.Entries = append(d.Entries, Entry{Name: e.Name, Dir: e.Dir, Ephemeral: e.Ephemeral})
}

// An Entry is one child of a directory.
type Entry struct {
	Name      string `json:"name"`
	Dir       bool   `json:"dir"`
	Ephemeral bool   `json:"ephemeral"`
}
