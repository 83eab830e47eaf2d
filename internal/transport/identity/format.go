package identity

import (
	"errors"
	"fmt"
)

// SetFormatSource makes CheckPeerFormat consult getActiveFormat, which must be safe for concurrent use.
func (i *Identity) SetFormatSource(getActiveFormat func() int) {
	i.getActiveFormat.Store(&getActiveFormat)
}

// minPeerFormat is the highest format of the oldest release that runs beside this one.
const minPeerFormat = 2

// CheckReleaseFormat returns an error if a program that supports formats up to supportedFormat cannot run beside this one.
func CheckReleaseFormat(supportedFormat int) error {
	if supportedFormat < minPeerFormat {
		return errors.New("the program supports only format 1, and this release runs only beside 81d8f49 or later: upgrade it")
	}
	return nil
}

// CheckPeerFormat returns an error if a peer's release is too old, or if this process has activated a format above the
// highest that the peer supports. It takes no lock.
func (i *Identity) CheckPeerFormat(supportedFormat int) error {
	if err := CheckReleaseFormat(supportedFormat); err != nil {
		return err
	}
	if source := i.getActiveFormat.Load(); source != nil {
		if activeFormat := (*source)(); activeFormat > supportedFormat {
			return fmt.Errorf("the peer supports only format %d, but format %d is active", supportedFormat, activeFormat)
		}
	}
	return nil
}
