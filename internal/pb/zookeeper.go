package pb

import "hash/crc32"

// Limits on a ZKCall.
const (
	MaxZKData       = 1 << 20            // bytes in a node
	MaxZKRequest    = MaxZKData + 32<<10 // bytes in the encoded Request
	MaxZKOps        = 5 << 10            // operations, and the grants that they list
	MaxZKIdentities = 32
	MaxZKACL        = 4 << 10 // bytes in a node's ACL, and in a call's identities
)

// ComputeChecksum covers all of the reply (S4).
func (r *ZKReply) ComputeChecksum() uint32 {
	in := checksumInputs.Get().(*checksumInput)
	in.numbers(r.Zxid, r.Attachment, r.Session, uint64(r.Lease))
	return crc32.Update(in.end(), crc32.IEEETable, r.Results)
}

// Decode returns the reply's results, or ErrAltered.
func (r *ZKReply) Decode() ([]*ZKResult, *Error) {
	var decoded ZKResults
	if r.ComputeChecksum() != r.Checksum || decoded.UnmarshalVT(r.Results) != nil {
		return nil, ErrAltered
	}
	return decoded.Results, nil
}
