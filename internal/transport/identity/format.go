package identity

import "fmt"

// SetFormatSource makes CheckPeerFormat consult getActiveFormat, which must be safe for concurrent use.
func (i *Identity) SetFormatSource(getActiveFormat func() int) {
	i.getActiveFormat.Store(&getActiveFormat)
}

// CheckPeerFormat returns an error if this process has activated a format above the highest that a
// peer supports. It takes no lock.
func (i *Identity) CheckPeerFormat(supportedFormat int) error {
	if source := i.getActiveFormat.Load(); source != nil {
		if activeFormat := (*source)(); activeFormat > supportedFormat {
			return fmt.Errorf("the peer supports only format %d, but format %d is active", supportedFormat, activeFormat)
		}
	}
	return nil
}
