// Package site defines the manifest of a site, which maps paths to blobs, and the names that derive from its ID. It does no I/O.
package site

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/vanterra/gimbal/internal/blob"
)

// Limits of a manifest. Sizes are in bytes.
const (
	MaxManifestSize    = 64 << 20
	MaxFileCount       = 250_000
	MaxPathSize        = 1024
	maxContentTypeSize = 255
)

const (
	version         = 1
	referencePrefix = "site/"
	indexName       = "index.html"
	// entryOverhead is the memory of one entry of Manifest.Files, without the bytes of its strings.
	entryOverhead = 192
	// maxEquivalentPathSize limits the paths that FindFile normalizes. A decomposition at most triples the size of UTF-8.
	maxEquivalentPathSize = 3 * MaxPathSize
	byteOrderMark         = "\ufeff"
)

// ErrInvalidManifest is wrapped by every error of ParseManifest.
var ErrInvalidManifest = errors.New("the blob is not a valid manifest")

// File is an entry of a manifest. ContentEncoding is empty, "br", "gzip" or "zstd".
type File struct {
	BlobID          blob.ID `json:"blob_id"`
	Size            int64   `json:"size"`
	ContentType     string  `json:"content_type"`
	ContentEncoding string  `json:"content_encoding,omitempty"`
}

// Manifest lists the files of a site by their relative paths, whose separator is "/".
type Manifest struct {
	Files map[string]File

	// pathsByNFC has the paths that are not in Unicode's composed form, as macOS writes them, by that form. ParseManifest sets it.
	pathsByNFC map[string]string
}

// GetReferenceName returns the name of the references by which the site id holds its blobs.
func GetReferenceName(id blob.ID) string {
	var buffer [len(referencePrefix) + 2*len(id)]byte // Each read of a site's file needs the name, so it allocates once.
	return string(hex.AppendEncode(append(buffer[:0], referencePrefix...), id[:]))
}

// FindFile returns the file for the decoded path of a URL, relative to the site's root. Without a file of exactly that
// path, it returns one whose path is canonically equivalent.
func (m *Manifest) FindFile(path string) (file File, isFound bool) {
	if path == "" || strings.HasSuffix(path, "/") {
		path += indexName
	}
	if file, isFound = m.Files[path]; isFound || len(path) > maxEquivalentPathSize {
		return file, isFound
	}
	path = norm.NFC.String(path)
	file, isFound = m.Files[cmp.Or(m.pathsByNFC[path], path)]
	return file, isFound
}

// indexUncomposedPaths sets pathsByNFC. Among equivalent paths it prefers the composed one, and then the first in byte order.
func (m *Manifest) indexUncomposedPaths() {
	for path := range m.Files {
		composed := norm.NFC.String(path)
		if _, isListed := m.Files[composed]; isListed {
			continue
		}
		if m.pathsByNFC == nil {
			m.pathsByNFC = map[string]string{}
		}
		m.pathsByNFC[composed] = min(path, cmp.Or(m.pathsByNFC[composed], path))
	}
}

// EstimateMemory returns the bytes that m keeps allocated.
func (m *Manifest) EstimateMemory() (size int64) {
	for path, file := range m.Files {
		size += int64(entryOverhead + len(path) + len(file.ContentType))
	}
	for path := range m.pathsByNFC {
		size += int64(entryOverhead + len(path))
	}
	return size
}

// Encode returns the canonical encoding, which web/src/site.ts produces too, or an error if ParseManifest would refuse it.
func (m *Manifest) Encode() ([]byte, error) {
	if err := m.validate(); err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(struct {
		Version int             `json:"version"`
		Files   map[string]File `json:"files"`
	}{version, m.Files})
	return encoded.Bytes(), cmp.Or(err, CheckManifestSize(int64(encoded.Len())))
}

// CheckManifestSize returns an error if size exceeds MaxManifestSize.
func CheckManifestSize(size int64) error {
	if size > MaxManifestSize {
		return fmt.Errorf("%w: it has %d bytes, expected at most %d", ErrInvalidManifest, size, MaxManifestSize)
	}
	return nil
}

// MayStartManifest reports whether prefix can be the first bytes of a manifest.
func MayStartManifest(prefix []byte) bool {
	text := bytes.TrimSpace(bytes.TrimPrefix(prefix, []byte(byteOrderMark)))
	return len(text) == 0 || text[0] == '{'
}

// ParseManifest parses untrusted JSON. It ignores unknown fields.
func ParseManifest(encoded []byte) (*Manifest, error) {
	if err := CheckManifestSize(int64(len(encoded))); err != nil {
		return nil, err
	}
	m := &Manifest{}
	err := m.decode(bytes.TrimPrefix(encoded, []byte(byteOrderMark)))
	if err == nil {
		err = m.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %.300s", ErrInvalidManifest, err.Error())
	}
	m.indexUncomposedPaths()
	return m, nil
}

// decode reads one file at a time. json.Unmarshal would accept a repeated path, and allocate any number of files.
func (m *Manifest) decode(encoded []byte) error {
	if !utf8.Valid(encoded) {
		return errors.New("the text is not UTF-8")
	}
	decoder, declaredVersion := json.NewDecoder(bytes.NewReader(encoded)), 0
	err := decodeObject(decoder, func(name string) error {
		switch {
		case name == "version":
			return decoder.Decode(&declaredVersion)
		case name != "files":
			return decoder.Decode(new(json.RawMessage))
		case m.Files != nil:
			return errors.New("the field files occurs twice")
		}
		m.Files = map[string]File{}
		return decodeObject(decoder, func(path string) error {
			if _, isRepeated := m.Files[path]; isRepeated {
				return fmt.Errorf("path %.100q occurs twice", path)
			}
			var file File
			err := decoder.Decode(&file)
			file.ContentType = cmp.Or(file.ContentType, defaultContentType)
			m.Files[path] = file
			return cmp.Or(err, checkFileCount(len(m.Files)))
		})
	})
	if err != nil {
		return err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return errors.New("data follows the JSON object")
	}
	if declaredVersion != version {
		return fmt.Errorf("version is %d, expected %d", declaredVersion, version)
	}
	return nil
}

// decodeObject calls decodeValue for each name of the next object.
func decodeObject(decoder *json.Decoder, decodeValue func(name string) error) error {
	if token, err := decoder.Token(); token != json.Delim('{') {
		return cmp.Or(err, errors.New("expected a JSON object"))
	}
	for decoder.More() {
		name, err := decoder.Token()
		if err == nil {
			err = decodeValue(name.(string))
		}
		if err != nil {
			return err
		}
	}
	_, err := decoder.Token()
	return err
}

func checkFileCount(count int) error {
	if count < 1 || count > MaxFileCount {
		return fmt.Errorf("the site has %d files, expected 1 to %d", count, MaxFileCount)
	}
	return nil
}

func (m *Manifest) validate() error {
	if err := checkFileCount(len(m.Files)); err != nil {
		return err
	}
	for path, file := range m.Files {
		if err := cmp.Or(m.checkPath(path), file.validate()); err != nil {
			return fmt.Errorf("file %.100q: %w", path, err)
		}
	}
	return nil
}

func isControlCharacter(character rune) bool { return character < ' ' || character == 0x7f }

func (m *Manifest) checkPath(path string) error {
	switch {
	case len(path) > MaxPathSize:
		return fmt.Errorf("the path has %d bytes, expected at most %d", len(path), MaxPathSize)
	case !fs.ValidPath(path) || path == ".":
		return errors.New(`expected a relative UTF-8 path without an empty, "." or ".." segment`)
	case strings.Contains(path, `\`) || strings.ContainsFunc(path, isControlCharacter):
		return errors.New("the path has a backslash or a control character")
	}
	for end := strings.LastIndexByte(path, '/'); end > 0; end = strings.LastIndexByte(path[:end], '/') {
		if _, isFile := m.Files[path[:end]]; isFile {
			return fmt.Errorf("its directory %.100q is also a file", path[:end])
		}
	}
	return nil
}

func (f File) validate() error {
	if len(f.ContentType) > maxContentTypeSize { // Parsing allocates a map for each parameter.
		return fmt.Errorf("content_type has %d bytes, expected at most %d", len(f.ContentType), maxContentTypeSize)
	}
	mediaType, _, err := mime.ParseMediaType(f.ContentType)
	switch {
	case f.BlobID == blob.ID{}:
		return errors.New("blob_id is missing")
	case f.Size < 0 || f.Size > blob.MaxSize:
		return fmt.Errorf("size is %d, expected 0 to %d", f.Size, int64(blob.MaxSize))
	case err != nil || !strings.Contains(mediaType, "/") ||
		strings.ContainsFunc(f.ContentType, func(character rune) bool { return character < ' ' || character > '~' }):
		return fmt.Errorf("content_type is %.100q, expected a media type in ASCII", f.ContentType)
	case strings.HasPrefix(mediaType, "multipart/"):
		return errors.New("content_type is multipart, whose parts could set their own headers")
	case f.ContentEncoding != "" && f.ContentEncoding != "br" && f.ContentEncoding != "gzip" && f.ContentEncoding != "zstd":
		return fmt.Errorf("content_encoding is %.100q, expected br, gzip or zstd", f.ContentEncoding)
	}
	return nil
}
