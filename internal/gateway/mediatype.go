package gateway

import (
	"bytes"
	"slices"
	"strings"

	"github.com/gabriel-vasile/mimetype"
)

// mediaTypes is the allowlist of passive media types, so it has no HTML, XML, SVG, PDF or JavaScript.
// Commit records store an index into it: only append.
var mediaTypes = []string{
	"application/octet-stream",
	"text/plain; charset=utf-8",
	"image/jpeg",
	"image/png",
	"image/gif",
	"image/webp",
	"image/avif",
	"image/heic",
	"image/bmp",
	"image/x-icon",
	"video/mp4",
	"video/webm",
	"video/quicktime",
	"video/x-msvideo",
	"audio/mpeg",
	"audio/mp4",
	"audio/wav",
	"audio/aiff",
	"audio/flac",
	"application/ogg",
	"font/woff",
	"font/woff2",
	"font/ttf",
	"font/otf",
	"application/zip",
	"application/gzip",
	"application/wasm",
	"application/json",
	"application/geo+json",
	"text/vtt; charset=utf-8",
	"application/vnd.apple.mpegurl",
	"video/mp2t",
	"video/iso.segment",
	"model/gltf+json",
	"model/gltf-binary",
	"image/ktx2",
	"video/x-matroska",
	"video/ogg",
	"video/mpeg",
	"video/3gpp",
	"video/3gpp2",
	"video/x-flv",
	"video/x-ms-asf",
	"audio/ogg",
	"audio/aac",
	"audio/amr",
	"audio/midi",
	"image/jxl",
	"image/jp2",
	"image/tiff",
	"image/heif",
	"image/heic-sequence",
	"image/heif-sequence",
	"image/vnd.radiance",
	"font/collection",
	"application/epub+zip",
	"application/vnd.android.package-archive",
	"application/x-tar",
	"application/zstd",
	"application/x-xz",
	"application/x-bzip2",
	"application/x-7z-compressed",
}

// detectMediaType returns the index in mediaTypes for a blob that starts with prefix, which is all
// of the blob or at least 4,096 bytes. A type outside the allowlist gets that of its container format.
func detectMediaType(prefix []byte) uint8 {
	detected := mimetype.Detect(prefix)
	if name := refineMediaType(detected, prefix); name != "" {
		return uint8(slices.Index(mediaTypes, name))
	}
	// Markup is downloaded, not shown as text.
	for ; len(prefix) > 0 && detected != nil && !isMarkup(detected); detected = detected.Parent() {
		if index := slices.IndexFunc(mediaTypes, detected.Is); index >= 0 {
			return uint8(index)
		}
	}
	return 0
}

func isMarkup(detected *mimetype.MIME) bool {
	return detected.Is("text/html") || detected.Is("text/xml") || strings.HasSuffix(detected.String(), "+xml")
}

// refineMediaType names the formats that the library lacks or gives an unregistered name, or else returns "".
func refineMediaType(detected *mimetype.MIME, prefix []byte) string {
	switch {
	case detected.Is("audio/x-m4a"):
		return "audio/mp4"
	case bytes.HasPrefix(prefix, []byte("\xabKTX 20\xbb\r\n\x1a\n")):
		return "image/ktx2"
	case len(prefix) >= 8 && prefix[0] == 0 && slices.Contains([]string{"styp", "moof"}, string(prefix[4:8])):
		return "video/iso.segment"
	case isTransportStream(prefix):
		return "video/mp2t"
	}
	return ""
}

// isTransportStream reports whether prefix consists of MPEG-TS packets. A zero byte excludes text.
func isTransportStream(prefix []byte) bool {
	const packetSize, syncByte = 188, 0x47
	for packet := range slices.Chunk(prefix, packetSize) {
		if packet[0] != syncByte {
			return false
		}
	}
	return len(prefix) >= 3*packetSize && bytes.IndexByte(prefix, 0) >= 0
}

// getMediaType tolerates an index that a newer gateway has appended.
func getMediaType(index uint8) string {
	if int(index) >= len(mediaTypes) {
		return mediaTypes[0]
	}
	return mediaTypes[index]
}
