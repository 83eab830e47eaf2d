package blob

import (
	"slices"
	"strings"
)

// IsS3 reports whether the name of r is one that the S3 front end uses. A service token acts only on those.
func (r Reference) IsS3() bool {
	namespace, _, hasNamespace := strings.Cut(r.Name, "/")
	return hasNamespace && slices.Contains([]string{"s3", "s3-part", "s3-deleted-key", "s3-catalog"}, namespace)
}
