// Package trial switches variants within one run of the lab.
package trial

import (
	"os"
	"syscall"
)

// Flags has one byte per letter.
var Flags = func() []byte {
	file, err := os.OpenFile(os.Getenv("TRIAL_FILE"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return make([]byte, 256)
	}
	file.Truncate(256)
	flags, _ := syscall.Mmap(int(file.Fd()), 0, 256, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	return flags
}()

// IsOn reports whether a variant applies.
func IsOn(letter byte) bool { return Flags[letter] != 0 }
