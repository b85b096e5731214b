package master

// SetThrong says how many cachers may be told apart from their renewals.
func (m *Master) SetThrong(n int) { m.crowds.throng = n }
