package s3

import (
	"net/http"
	"strings"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// checkWriteHeaders refuses the headers that versitygw would ignore, turning a partial, conditional or copying write
// into a plain one.
func (r *request) checkWriteHeaders() error {
	if r.isRead() || r.Method() == http.MethodOptions {
		return nil
	}
	if _, err := utils.ExtractChecksumType(r.Ctx); err != nil {
		return err
	}
	query := r.Request().URI().QueryArgs()
	changesACL, copiesPart := query.Has("acl"), query.Has("uploadId") && r.Get("X-Amz-Copy-Source") != ""
	for key, value := range r.Request().Header.All() {
		name := strings.ToLower(string(key))
		isETagCondition, isEmpty := name == "if-match" || name == "if-none-match", strings.Trim(string(value), `" `) == ""
		switch {
		case name == "content-range", name == "if-unmodified-since", isETagCondition && changesACL,
			name == "if-none-match" && r.Method() == http.MethodDelete,
			name == "x-amz-copy-source-range" && !isEmpty && !copiesPart:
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
