package state

// fewEdits are searched faster one by one than by an index. Most drafts have one or two.
const fewEdits = 8

// An edit is a path that a draft has looked at: the node that is there, and the
// one that would be. Either may be nil, and they are the same if it only looked.
type edit struct {
	path      string
	hash      uint32
	old, next *node
	last      *node // the old node as it was deleted, if the draft had first changed its readers

	isUncached bool // no cache can know of its path, so it needs no invalidation: see sequential.go and staging.go
}

// edits are those of one draft, in the order of its first look at each.
type edits struct {
	all   []edit
	index map[string]int // into all, of those after the first few

	// Room for a file and its directory, so that most drafts allocate none.
	first    [2]edit
	firstOld [2]node
}

// find returns the edit of a path, or nil if the draft has not looked at it.
func (e *edits) find(path string) *edit {
	if i, ok := e.index[path]; ok {
		return &e.all[i]
	}
	for i := range e.all[:min(len(e.all), fewEdits)] {
		if e.all[i].path == path {
			return &e.all[i]
		}
	}
	return nil
}

// at returns the edit of a path, which is good until the next call.
func (e *edits) at(dr *Drafter, path string) *edit {
	if found := e.find(path); found != nil {
		return found
	}
	i, hash := len(e.all), dr.state.tree.hash(path)
	var n *node
	if i < len(e.firstOld) {
		n = dr.get(hash, path, &e.firstOld[i])
	} else {
		n = dr.get(hash, path, new(node))
	}
	if i == fewEdits {
		e.index = map[string]int{}
	}
	if i >= fewEdits {
		e.index[path] = i
	}
	e.all = append(e.all, edit{path: path, hash: hash, old: n, next: n})
	return &e.all[i]
}

// made yields those that change something.
func (e *edits) made(yield func(edit) bool) {
	for _, one := range e.all {
		if one.next != one.old && !yield(one) {
			return
		}
	}
}
