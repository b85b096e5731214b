package state

// A lock outlasts its claims for as long as there is a node at its path, since it has a generation.
// Claims pay for a lock's memory only while there are any, and a node's footprint has little to
// spare (B1). So a lock with no claims is kept small, in its node's item, which has the only copy of the path.
//
// That is only a matter of memory. Records, audits and answers are the same for both forms.

// An idleLock is what remains of a lock that has no claims. It may have no pointer.
type idleLock struct {
	generation uint64
	exists     bool
	joinsNode  bool
	seal       seal
}

func (l *lock) idle() idleLock { return idleLock{l.generation, true, l.joinsNode, l.seal} }

// len returns how many locks there are, idle or not.
func (lt *LockTable) len() int { return len(lt.byPath) + lt.idle }

// find returns the lock of a path, only to be read, or nil.
func (lt *LockTable) find(path string) *lock {
	l := lt.byPath[path]
	if l == nil {
		if idle := lt.tree.nodes.idleLock(path); idle != (idleLock{}) {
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
		lt.tree.nodes.setIdleLock(path, idleLock{})
		lt.idle--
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
	lt.keepIdle(path, l.idle())
}

// forgetIdle must be called before the node at a path is removed.
func (lt *LockTable) forgetIdle(path string) {
	if idle := lt.tree.nodes.idleLock(path); idle.exists {
		lt.idle--
		lt.forget(path, idle)
	}
}

func (lt *LockTable) keepIdle(path string, idle idleLock) {
	if lt.tree.nodes.setIdleLock(path, idle) {
		lt.idle++
	} else {
		lt.forget(path, idle)
	}
}

func (lt *LockTable) forget(path string, idle idleLock) {
	lt.changes.mark(lockKey(path)) // so that its record is deleted
	lt.sum -= lockSum(path, idle.generation)
}
