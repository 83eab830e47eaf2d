package importer

import (
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
)

var (
	errCompressed = errors.New("it is compressed, which hides pairs; decompress it and delete the compressed file, or name only the store")
	// compressionSignatures start the files of gzip, xz, zstd, lz4, zip and 7z.
	compressionSignatures = []string{"\x1f\x8b\x08", "\xfd7zXZ\x00", "\x28\xb5\x2f\xfd", "\x04\x22\x4d\x18", "PK\x03\x04", "7z\xbc\xaf\x27\x1c"}
	bzip2Pattern          = regexp.MustCompile(`^BZh[1-9]1AY&SY`)
	// logNamePattern matches the names of rotated logs.
	logNamePattern = regexp.MustCompile(`(?i)(^|[._-]|sys)log[.-]`)
)

func isCompressed(file io.ReaderAt) bool {
	buffer := make([]byte, 10)
	count, _ := file.ReadAt(buffer, 0) // The scan reports a read error.
	prefix := string(buffer[:count])
	return bzip2Pattern.MatchString(prefix) ||
		slices.ContainsFunc(compressionSignatures, func(signature string) bool { return strings.HasPrefix(prefix, signature) })
}
