package session

import (
	"unsafe"

	"github.com/tallowmere/bastion/internal/pb"
)

// A Node is what an answer says of a file or directory, in one piece of memory.
// In the message it is in three, and a cache hit would wait for each in turn.
type Node struct {
	Data                                string
	Instance, Generation, ACLGeneration uint64
	Checksum                            uint64
	Size                                uint32
	Dir, Ephemeral                      bool
	ACL                                 struct{ Read, Write, Change string }
	Created, Modified                   uint64
	Writer                              string
}

func nodeOf(a *pb.Answer) Node {
	s := a.GetStat()
	n := Node{
		Data:     unsafe.String(unsafe.SliceData(a.GetContents()), len(a.GetContents())), // an Answer never changes
		Instance: s.GetInstance(), Generation: s.GetGeneration(), ACLGeneration: s.GetAclGeneration(),
		Checksum: s.GetChecksum(), Size: s.GetSize(), Dir: s.GetDir(), Ephemeral: s.GetEphemeral(),
		Created: s.GetCreated(), Modified: s.GetModified(), Writer: s.GetWriter(),
	}
	n.ACL.Read = s.GetAcl().GetRead()
	n.ACL.Write = s.GetAcl().GetWrite()
	n.ACL.Change = s.GetAcl().GetChange()
	return n
}
