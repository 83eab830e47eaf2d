package s3

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3api/utils"
)

const (
	// maxDocumentSize is the highest limit of versitygw, that of a part list.
	maxDocumentSize = 2560 << 10
	// documentCopyCount covers the buffers that hold a body, and their growth.
	documentCopyCount = 4
	// maxElementCount allows ten elements for each entry of the longest valid list.
	maxElementCount = 10 * maxPartCount
	// nodeMemorySize is what the decoder allocates for an element or an attribute.
	nodeMemorySize = 256
	// prefetchedBodySize is how much of a body fasthttp reads before the handler. chunkedBodySize is its ContentLength if chunked.
	prefetchedBodySize, chunkedBodySize = 8 << 10, -1
)

var errTooManyElements = newError(http.StatusBadRequest, "MalformedXML", "The XML has over %d elements.", maxElementCount)

// hasDocument reports whether versitygw may decode the body of r as XML. checkQuery refuses its other operations that do so.
func (r *request) hasDocument() bool {
	query := r.Request().URI().QueryArgs()
	return r.Method() == http.MethodPost && (query.Has("delete") || query.Has("uploadId")) ||
		r.Method() == http.MethodPut && (query.Has("acl") || r.isBucketRequest())
}

func (r *request) getMaxDocumentSize() int64 {
	if size := r.Request().Header.ContentLength(); size != chunkedBodySize {
		return int64(min(max(size, 0), maxDocumentSize))
	}
	return maxDocumentSize
}

// countNodes returns upper bounds on the elements and attributes of document. An attribute has two quotes, which keys with "=" lack.
func countNodes(document []byte) (elementCount, attributeCount int) {
	countText := func(text string) int { return bytes.Count(document, []byte(text)) }
	return countText("<") - countText("</"), min(countText("="), (countText(`"`)+countText("'"))/2)
}

// limitDocument makes the first read of an XML body, which follows the authentication, reserve the memory for decoding it. versitygw
// decodes all entries of a list before it checks their number, and an empty one takes over 15 times its size.
func (r *request) limitDocument() {
	source, isWrapped := utils.ContextKeyBodyReader.Get(r.Ctx).(io.Reader)
	if !isWrapped {
		source, _ = utils.ContextKeyBodyStream.Get(r.Ctx).(io.Reader)
	}
	if source != nil && r.hasDocument() {
		utils.ContextKeyBodyReader.Set(r.Ctx, &documentReader{request: r, source: source})
	}
}

// documentReader yields no byte of a body that its request has refused.
type documentReader struct {
	request *request
	// source repeats its final error.
	source  io.Reader
	content io.Reader
}

func (d *documentReader) Read(buffer []byte) (int, error) {
	r := d.request
	if d.content == nil {
		document, _ := io.ReadAll(io.LimitReader(d.source, maxDocumentSize+1))
		d.content = io.MultiReader(bytes.NewReader(document), d.source)
		r.admissionDeadline = time.Now().Add(admissionTimeout)
		switch elementCount, attributeCount := countNodes(document); {
		case len(document) > maxDocumentSize && r.Request().Header.ContentLength() > maxDocumentSize: // versitygw refuses it.
		case elementCount > maxElementCount:
			r.documentError = errTooManyElements
		default:
			r.documentError = acquireShare(r, &r.budgets.documents, r.clientKey, int64(1+elementCount+attributeCount)*nodeMemorySize)
		}
	}
	if r.documentError != nil {
		return 0, r.documentError
	}
	return d.content.Read(buffer)
}
