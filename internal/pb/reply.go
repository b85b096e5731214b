package pb

// For returns the reply to one request, sharing all but its Id with r.
func (r *Reply) For(id uint64) *Reply {
	return &Reply{
		Id: id, Error: r.Error, Opened: r.Opened, Answer: r.Answer, Revision: r.Revision,
		Grant: r.Grant, Lock: r.Lock, Status: r.Status, Diagnostics: r.Diagnostics, Usage: r.Usage, Revalidated: r.Revalidated,
		Fingerprint: r.Fingerprint, Unreadable: r.Unreadable,
	}
}
