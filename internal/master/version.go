package master

// RaiseVersion has the next entry, and all after it, carry a higher cell version.
// The caller has seen that every member supports it (V1).
func (m *Master) RaiseVersion(to uint32) {
	if to > m.version {
		m.version = to
		m.filling(0) // so that there is a next entry
	}
}
