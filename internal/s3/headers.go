package s3

import (
	"net/http"
	"strings"

	"github.com/versity/versitygw/s3err"
)

// checkWriteHeaders refuses the headers that versitygw would ignore, turning a partial, conditional or copying write
// into a plain one.
func (r *request) checkWriteHeaders() error {
	if r.isRead() || r.Method() == http.MethodOptions {
		return nil
	}
	changesACL := r.Request().URI().QueryArgs().Has("acl")
	for key, value := range r.Request().Header.All() {
		name := strings.ToLower(string(key))
		isETagCondition, isEmpty := name == "if-match" || name == "if-none-match", strings.Trim(string(value), `" `) == ""
		switch {
		case name == "content-range", name == "if-unmodified-since", isETagCondition && changesACL,
			name == "if-none-match" && r.Method() == http.MethodDelete:
			return newNotImplementedError("The header %s is not implemented for this request.", key)
		case isETagCondition && strings.Contains(string(value), ","):
			return newNotImplementedError("The header %s has a list, expected one ETag or *.", key)
		case name == "if-match" && isEmpty:
			return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
		case name == "x-amz-copy-source" && isEmpty:
			return s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySource, string(value))
		}
	}
	return nil
}
