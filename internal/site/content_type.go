package site

import (
	"cmp"
	_ "embed"
	"encoding/json"
	"path"
	"strings"
	"sync"
)

const defaultContentType = "application/octet-stream"

// encodedContentTypes is shared with the browser client. Package mime reads the machine's tables, so the ID of a site
// would depend on the machine. Changing an entry changes the IDs of sites that are stored again.
//
//go:embed content-types.json
var encodedContentTypes []byte

var getContentTypes = sync.OnceValue(func() (byExtension map[string]string) {
	if err := json.Unmarshal(encodedContentTypes, &byExtension); err != nil {
		panic(err)
	}
	return byExtension
})

var encodingsByExtension = map[string]string{".br": "br", ".gz": "gzip"}

// DescribeFile returns a File with the content type and encoding for the extensions of filePath. "game.wasm.br" is
// encoded WebAssembly, but "source.tar.gz" and "dump.gz" are downloads that a browser must not decompress.
func DescribeFile(filePath string) (file File) {
	name := strings.ToLower(filePath)
	extension := path.Ext(name)
	inner := path.Ext(strings.TrimSuffix(name, extension))
	if encoding := encodingsByExtension[extension]; encoding != "" && inner != "" && inner != ".tar" {
		extension, file.ContentEncoding = inner, encoding
	} else if extension == ".svgz" {
		extension, file.ContentEncoding = ".svg", "gzip"
	}
	file.ContentType = cmp.Or(getContentTypes()[extension], defaultContentType)
	return file
}
