package site

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http/httpguts"

	"github.com/vanterra/gimbal/internal/blob"
)

var (
	testID    = blob.ID(blob.Sum([]byte("content")))
	testEntry = `{"blob_id":"` + testID.String() + `","size":7`
)

func formatManifest(members ...string) string {
	return `{"version":1,"files":{` + strings.Join(members, ",") + "}}"
}

func formatMember(path, fields string) string { return `"` + path + `":` + testEntry + fields + "}" }

// getInvalidManifests maps each manifest to a part of its error.
func getInvalidManifests() map[string]string {
	valid := formatManifest(formatMember("a", ""))
	causes := map[string]string{
		"": "EOF", "[]": "expected a JSON object", valid[:len(valid)-1]: "EOF", valid + "{}": "data follows", formatManifest(): "0 files",
		`{"version":1}`: "0 files", strings.Replace(valid, ":1", ":2", 1): "version is 2", `{"files":{},"files":{}}`: "twice",
		formatManifest(`"a":{"size":1}`): "blob_id is missing", formatManifest(`"a":null`): "blob_id is missing",
		formatManifest(formatMember("a", `,"size":-1`)): "size is -1", formatManifest(formatMember("\xff", "")): "not UTF-8",
		formatManifest(formatMember("a", ""), formatMember(`\u0061`, "")):                "occurs twice",
		formatManifest(formatMember("a", ""), formatMember("a/b/c", "")):                 "also a file",
		formatManifest(formatMember(strings.Repeat("a", MaxPathSize+1), "")):             "1025 bytes",
		formatManifest(formatMember("a", `,"content_encoding":"gzip\r\nSet-Cookie: a"`)): "content_encoding",
	}
	for _, path := range []string{"", ".", "..", "../a", "a/../b", "/a", "a/", "a//b", "./a", `..\\a`, `a\u0000`, `a\n`} {
		causes[formatManifest(formatMember(path, ""))] = "path"
	}
	for _, contentType := range []string{`text/html\r\nSet-Cookie: a`, `text/html;\n a=b`, "html", "multipart/x-mixed-replace", "a/" + strings.Repeat("b", 254)} {
		causes[formatManifest(formatMember("a", `,"content_type":"`+contentType+`"`))] = "content_type"
	}
	return causes
}

func TestParseManifestRefusesInvalidInput(t *testing.T) {
	for encoded, cause := range getInvalidManifests() {
		_, err := ParseManifest([]byte(encoded))
		require.ErrorIs(t, err, ErrInvalidManifest, encoded)
		require.ErrorContains(t, err, cause, encoded)
	}
	_, err := ParseManifest(make([]byte, MaxManifestSize+1))
	require.ErrorContains(t, err, "expected at most 67108864")
}

func TestEncodingIsCanonical(t *testing.T) {
	m, err := ParseManifest([]byte(` {"files": {` + formatMember("b <&> 100%/é", `,"note":[]`) + "," +
		formatMember("B", `,"content_encoding":"br","content_type":"a/b"`) + `}, "name": {}, "version": 1}`))
	require.NoError(t, err)
	encoded, err := m.Encode()
	require.NoError(t, err)
	require.Equal(t, formatManifest(formatMember("B", `,"content_type":"a/b","content_encoding":"br"`),
		formatMember("b <&> 100%/é", `,"content_type":"application/octet-stream"`))+"\n", string(encoded))
}

func encodeLargeManifest(fileCount int) []byte {
	members := make([]string, fileCount)
	for index := range members {
		members[index] = formatMember(fmt.Sprintf("assets/level-%03d/texture-%06d.png", index%1000, index), `,"content_type":"image/png"`)
	}
	return []byte(formatManifest(members...))
}

func TestManifestHasAtMostMaxFileCountFiles(t *testing.T) {
	if testing.Short() {
		t.Skip("it parses 70 MB")
	}
	m, err := ParseManifest(encodeLargeManifest(MaxFileCount))
	require.NoError(t, err)
	require.Len(t, m.Files, MaxFileCount)
	_, err = ParseManifest(encodeLargeManifest(MaxFileCount + 1))
	require.ErrorContains(t, err, "250001 files")
}

func BenchmarkParseManifest(b *testing.B) {
	encoded := encodeLargeManifest(MaxFileCount)
	b.SetBytes(int64(len(encoded)))
	for b.Loop() {
		_, err := ParseManifest(encoded)
		require.NoError(b, err)
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(formatManifest(formatMember("a/index.html", `,"content_type":"text/html; charset=utf-8","content_encoding":"br"`), formatMember("é %", ""))))
	for encoded := range getInvalidManifests() {
		f.Add([]byte(encoded))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := ParseManifest(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidManifest)
			return
		}
		for path, file := range m.Files {
			require.True(t, filepath.IsLocal(path) && filepath.Clean(path) == path, path)
			require.True(t, httpguts.ValidHeaderFieldValue(file.ContentType+file.ContentEncoding))
		}
		canonical, err := m.Encode()
		require.NoError(t, err)
		reparsed, err := ParseManifest(canonical)
		require.NoError(t, err)
		require.Equal(t, m, reparsed)
	})
}

func TestDescribeFileUsesTheExtensions(t *testing.T) {
	for path, expected := range map[string]File{
		"a/INDEX.HTML": {ContentType: "text/html; charset=utf-8"}, "a.js/README": {ContentType: defaultContentType},
		"game.wasm.br": {ContentType: "application/wasm", ContentEncoding: "br"}, "game.data.gz": {ContentType: defaultContentType, ContentEncoding: "gzip"},
		"a.svgz": {ContentType: "image/svg+xml", ContentEncoding: "gzip"}, "source.tar.gz": {ContentType: "application/gzip"}, "v1.0/dump.gz": {ContentType: "application/gzip"},
	} {
		require.Equal(t, expected, DescribeFile(path), path)
	}
	for extension, contentType := range getContentTypes() {
		require.NoError(t, File{BlobID: testID, ContentType: contentType}.validate(), extension)
	}
}

func TestEachSiteHasOneHostName(t *testing.T) {
	var domain Domain
	require.NoError(t, domain.UnmarshalText([]byte("Sites.Example.")))
	for _, text := range []string{"https://a.example", "*.a.example", "a.example:80", ".", "a..example", "127.0.0.1"} {
		require.Error(t, domain.UnmarshalText([]byte(text)), text)
	}
	host := domain.FormatHost(testID)
	for _, variant := range []string{host, strings.ToUpper(host) + ":8080", host + "."} {
		id, isSite, isInDomain := domain.ParseHost(variant)
		require.True(t, id == testID && isSite && isInDomain, variant)
	}
	for variant, isExpectedInDomain := range map[string]bool{
		"sites.example": true, "www.sites.example": true, "a." + host: true, host[1:]: true, host[:51] + "b" + host[52:]: true, "1" + host[1:]: true,
		"othersites.example": false, host + ".com": false, "[::1]:80": false, "": false,
	} {
		_, isSite, isInDomain := domain.ParseHost(variant)
		require.False(t, isSite, variant)
		require.Equal(t, isExpectedInDomain, isInDomain, variant)
	}
}
