package gateway

import (
	"bytes"
	"net/http"
	"slices"
)

// mediaTypes is the allowlist of passive media types, so it has no HTML, XML, SVG or PDF.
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
	"video/avi",
	"audio/mpeg",
	"audio/mp4",
	"audio/wave",
	"audio/aiff",
	"audio/flac",
	"application/ogg",
	"font/woff",
	"font/woff2",
	"font/ttf",
	"font/otf",
	"application/zip",
	"application/x-gzip",
}

// mediaTypesByBrand maps major brands of ISO base media files, of which net/http knows only "mp4*".
var mediaTypesByBrand = map[string]string{
	"avif": "image/avif",
	"avis": "image/avif",
	"heic": "image/heic",
	"heix": "image/heic",
	"qt  ": "video/quicktime",
	"M4A ": "audio/mp4",
	"M4V ": "video/mp4",
	"isom": "video/mp4",
	"iso5": "video/mp4",
	"iso6": "video/mp4",
	"dash": "video/mp4",
}

// detectMediaType returns the index in mediaTypes for a blob that starts with prefix.
func detectMediaType(prefix []byte) uint8 {
	name := http.DetectContentType(prefix)
	switch {
	case len(prefix) == 0:
		return 0
	case bytes.HasPrefix(prefix, []byte("fLaC\x00")):
		name = "audio/flac"
	case len(prefix) >= 12 && string(prefix[4:8]) == "ftyp":
		if brandName, isKnown := mediaTypesByBrand[string(prefix[8:12])]; isKnown {
			name = brandName
		}
	}
	return uint8(max(slices.Index(mediaTypes, name), 0))
}

// getMediaType tolerates an index that a newer gateway has appended.
func getMediaType(index uint8) string {
	if int(index) >= len(mediaTypes) {
		return mediaTypes[0]
	}
	return mediaTypes[index]
}
