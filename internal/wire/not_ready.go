package wire

import (
	"errors"

	"github.com/vanterra/gimbal/internal/transport/rpc"
)

// ErrNotReady is a node's answer to every call while it starts. Its text is part of the protocol.
var ErrNotReady = errors.New("the node has no committee or no open store yet")

// IsNodeUnavailable reports whether a call has failed with err whatever it requested, so that it may succeed later.
func IsNodeUnavailable(err error) bool {
	if remote, isRemote := errors.AsType[*rpc.RemoteError](err); isRemote {
		return remote.Message == ErrNotReady.Error()
	}
	return errors.Is(err, rpc.ErrUnavailable) || errors.Is(err, rpc.ErrOverloaded)
}
