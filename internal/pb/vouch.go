package pb

import "errors"

// ErrAwaitsVouch is added to a caller's error while a server says that the cell will not recover by itself.
var ErrAwaitsVouch = errors.New("the cell has no master, and waits for missing replicas or for 'bastion vouch': 'bastion status' says what to do")
