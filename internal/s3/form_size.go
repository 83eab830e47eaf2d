package s3

import (
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
)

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
