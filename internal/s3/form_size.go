package s3

import (
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
)

// maxFormOverhead is how far the fields and boundaries of a POST form may take its request above the largest object.
const maxFormOverhead = 1 << 20

// getFormFileSizeLimit returns body.size for a POST form of requestSize bytes, which is negative if unknown. The result
// exceeds maxObjectSize only for a form that is to be refused before its file is read.
func getFormFileSizeLimit(requestSize, maxObjectSize int64) int64 {
	if requestSize < 0 || requestSize > maxObjectSize && requestSize-maxObjectSize <= maxFormOverhead {
		return maxObjectSize
	}
	return requestSize
}

// allowFormWithoutFinalCRLF corrects ProposedSize, the upper bound on the size of a POST form's file. versitygw derives
// it from Content-Length and subtracts a CRLF after the close delimiter, which is optional (RFC 2046, section 5.1.1).
func (r *request) allowFormWithoutFinalCRLF() {
	if form, isForm := utils.ContextKeyObjectPostResult.Get(r.Ctx).(middlewares.PostObjectResult); isForm {
		if _, isSizeKnown := form.FileRdr.BufferedSize(); !isSizeKnown {
			form.ProposedSize += int64(len("\r\n"))
			utils.ContextKeyObjectPostResult.Set(r.Ctx, form)
		}
	}
}
