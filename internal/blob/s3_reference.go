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

// RetainedPrefix starts the names of the references by which the S3 front end retains deleted content.
const RetainedPrefix = "s3/retained/"

// PartPrefix starts the names of the references by which the S3 front end keeps the parts of an upload. One may name a whole object.
const PartPrefix = "s3-part/"

// IsRetained reports whether r keeps content that no S3 key has: its name starts with RetainedPrefix or PartPrefix. It implies IsS3.
func (r Reference) IsRetained() bool {
	return strings.HasPrefix(r.Name, RetainedPrefix) || strings.HasPrefix(r.Name, PartPrefix)
}
