package state

// A lock outlasts its claims for as long as there is a node at its path, since it has a generation.
// Claims pay for a lock's memory only while there are any, and a node's footprint has little to
// spare (B1). So a lock with no claims is kept small, and is found by its node, which then has only one copy of the path.
//
// That is only a matter of memory. Records, audits and answers are the same for both forms.

// An idleLock is what remains of a lock that has no claims.
type idleLock struct {
	generation uint64
	joinsNode  bool
	seal       seal
}

func (l *lock) idle() idleLock { return idleLock{l.generation, l.joinsNode, l.seal} }

// len returns how many locks there are, idle or not.
func (lt *LockTable) len() int { return len(lt.byPath) + len(lt.idle) }

// find returns the lock of a path, only to be read, or nil.
func (lt *LockTable) find(path string) *lock {
	l := lt.byPath[path]
	if l == nil {
		if idle, ok := lt.idle[lt.tree.nodes[path]]; ok {
			l = &lock{path: path, generation: idle.generation, joinsNode: idle.joinsNode, seal: idle.seal}
		}
	}
	lt.verifyLock(path, l)
	return l
}

func (lt *LockTable) addActive(l *lock) {
	lt.byPath[l.path] = l
	lt.active.add(l.path)
}

// activate is find for a caller that will change the lock. Unless that leaves it with a claim, the caller must then prune it.
func (lt *LockTable) activate(path string) *lock {
	if l := lt.byPath[path]; l != nil {
		return l
	}
	l := lt.find(path)
	if l != nil {
		lt.addActive(l)
		delete(lt.idle, lt.tree.nodes[path])
	}
	return l
}

// prune makes a lock idle if it has no claims, or forgets it if it has no node either.
func (lt *LockTable) prune(path string) {
	l := lt.byPath[path]
	if l == nil || l.holders.len+l.waiters.len > 0 {
		return
	}
	delete(lt.byPath, path)
	lt.active.remove(path)
	lt.keepIdle(path, lt.tree.nodes[path], l.idle())
}

// followNode moves an idle lock, if old has one, to the node that has replaced it. Either node may be nil.
func (lt *LockTable) followNode(path string, old, n *node) {
	if idle, ok := lt.idle[old]; ok {
		delete(lt.idle, old)
		lt.keepIdle(path, n, idle)
	}
}

func (lt *LockTable) keepIdle(path string, n *node, idle idleLock) {
	if n == nil {
		lt.changes.mark(lockKey(path)) // so that its record is deleted
		lt.sum -= lockSum(path, idle.generation)
		return
	}
	lt.idle[n] = idle
	lt.tree.sharePath(path)
}
