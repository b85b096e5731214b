package pb

// ListedVersion returns the version of a listing from which the answer to a read should go on, or 0.
// Packed says whether that answer will be.
func (r *Read) ListedVersion(packed bool) uint64 {
	switch {
	case packed && r.After == "":
		return r.Known
	case packed, r.After != "" && r.Interest == 0: // a plain page is of that version, and only the present one may be cached
		return r.AtVersion
	}
	return 0
}

// NextPage returns the read of a listing's page that follows prev, at the same version.
func NextPage(name string, prev *Answer) *Read {
	return &Read{Name: name, After: prev.Entries[len(prev.Entries)-1].Name, AtVersion: prev.Version}
}

// ListingLost is the error for a directory whose pages came at different versions.
func ListingLost(dir string) *Error {
	return Errorf(Code_CONFLICT, "%s changed while it was being listed, and the master no longer has it as it was; list it again", dir)
}

// MayPack reports whether both the client and its proxy can take a packed listing.
func (c *Call) MayPack() bool {
	return c.Packed && c.Request.Read.Packed // mutant:changes-MayPack
}
