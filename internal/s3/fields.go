package s3

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// getFields returns the parameters that the request's signature covers, by their names in lower case: the fields
// of a POST form, or else the headers, and the x-amz- parameters and storedHeaders in the query of a presigned URL.
func (r *request) getFields() map[string]string {
	if form, isForm := utils.ContextKeyObjectPostResult.Get(r.Ctx).(middlewares.PostObjectResult); isForm {
		fields := maps.Clone(form.Fields)
		for _, name := range []string{"acl", "tagging"} {
			fields["x-amz-"+name] = cmp.Or(fields["x-amz-"+name], fields[name])
		}
		return fields
	}
	fields := map[string]string{}
	addFields := func(source iter.Seq2[[]byte, []byte], prefix string) {
		for key, value := range source {
			name := strings.ToLower(string(key))
			if previous, isRepeated := fields[name]; isRepeated && strings.HasPrefix(name, metadataPrefix) {
				fields[name] = previous + "," + string(value)
			} else if strings.HasPrefix(name, prefix) || slices.Contains(storedHeaders, name) {
				fields[name] = string(value)
			}
		}
	}
	addFields(r.Request().URI().QueryArgs().All(), "x-amz-")
	queryEncoding := fields["content-encoding"]
	addFields(r.Request().Header.All(), "")
	fields["content-encoding"] = cmp.Or(removeChunkedCoding(r.Get("Content-Encoding")), queryEncoding)
	return fields
}

// removeChunkedCoding returns a copy of a Content-Encoding without aws-chunked, which describes the request, not the object.
func removeChunkedCoding(header string) string {
	codings := slices.DeleteFunc(strings.Split(header, ","), func(coding string) bool {
		return strings.EqualFold(strings.TrimSpace(coding), utils.AwsChunkedEncoding)
	})
	return strings.Clone(strings.TrimSpace(strings.Join(codings, ",")))
}

// checkForm refuses the fields of a POST form that cannot be applied.
func checkForm(fields map[string]string) error {
	for name, value := range fields {
		// versitygw discards the name of the form's file.
		if strings.Contains(value, "${filename}") {
			return newNotImplementedError("${filename} is not implemented: put the file's name in the field %q.", name)
		}
	}
	if acl := fields["acl"]; acl != "" && acl != fields["x-amz-acl"] {
		return newError(http.StatusBadRequest, "InvalidArgument",
			"The field acl is %q and x-amz-acl is %q, expected one ACL.", acl, fields["x-amz-acl"])
	}
	return nil
}

var (
	storedHeaders = []string{
		"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires",
	}
	// unsupportedPrefixes start the names of the fields that ask for a feature which a write must not silently lack.
	unsupportedPrefixes = []string{
		"x-amz-bucket-object-lock-enabled", "x-amz-copy-source-server-side-encryption", "x-amz-grant-",
		"x-amz-object-lock-", "x-amz-rename-source", "x-amz-server-side-encryption", "x-amz-storage-class",
		"x-amz-tagging", "x-amz-website-redirect-location", "x-amz-write-offset-bytes",
	}
)

// parseVisibility refuses the features that are not implemented, and reports whether fields ask for public access.
func parseVisibility(fields map[string]string) (isPublic bool, err error) {
	for name, value := range fields {
		isDefault := value == "" || name == "x-amz-tagging-directive" ||
			name == "x-amz-storage-class" && value == "STANDARD" ||
			name == "x-amz-bucket-object-lock-enabled" && strings.EqualFold(value, "false")
		if !isDefault && hasAnyPrefix(name, unsupportedPrefixes) {
			return false, newNotImplementedError("%s is not implemented.", name)
		}
	}
	switch acl := fields["x-amz-acl"]; acl {
	case "", "private", "bucket-owner-read", "bucket-owner-full-control":
		return false, nil
	case "public-read":
		return true, nil
	default:
		return false, newNotImplementedError("The ACL is %q, expected private or public-read.", acl)
	}
}

// parseObject returns an object with the key, visibility and headers that a write asks for.
func parseObject(ctx context.Context, bucket *catalog.Bucket, key string) (*catalog.Object, error) {
	if len(key) > catalog.MaxKeySize {
		return nil, s3err.GetKeyTooLongErr(int64(len(key)), catalog.MaxKeySize)
	}
	if !isValidXMLText(key) {
		return nil, newError(http.StatusBadRequest, "InvalidURI", "The key is not UTF-8 text that XML can represent.")
	}
	fields := getRequest(ctx).getFields()
	isPublic, err := parseVisibility(fields)
	if err != nil {
		return nil, err
	}
	object := &catalog.Object{FollowsBucket: fields["x-amz-acl"] == ""}
	object.IsPublic = isPublic || bucket.IsPublic && object.FollowsBucket
	object.Key, object.Headers = strings.Clone(key), map[string][]byte{}
	metadataSize := 0
	for name, value := range fields {
		if metadataName, isMetadata := strings.CutPrefix(name, metadataPrefix); isMetadata {
			metadataSize += len(metadataName) + len(value)
		} else if value == "" || !slices.Contains(storedHeaders, name) {
			continue
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return nil, newError(http.StatusBadRequest, "InvalidArgument", "The field %q is not a valid header.", name)
		}
		object.Headers[name] = []byte(value)
	}
	if metadataSize > maxMetadataSize {
		return nil, s3err.GetMetadataTooLargeErr(metadataSize, maxMetadataSize)
	}
	return object, nil
}

// isValidXMLText reports whether a listing can show text unchanged. encoding/xml replaces the other characters.
func isValidXMLText(text string) bool {
	return strings.ToValidUTF8(text, "") == text && !strings.ContainsFunc(text, func(character rune) bool {
		return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xfffe || character == 0xffff
	})
}
