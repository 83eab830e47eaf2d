//go:build !unix

package client

import "os"

// lockFile does nothing: Windows refuses to rename a file that another download has open.
func lockFile(*os.File) error { return nil }

func publishFile(file *os.File, path string) error {
	if err := file.Close(); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// duplicateDescriptor returns nil: no path names a descriptor.
func duplicateDescriptor(string) (*os.File, error) { return nil, nil }
