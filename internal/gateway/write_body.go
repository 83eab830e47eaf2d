package gateway

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"io"
	"net/http"
	"time"

	"github.com/dunglas/httpsfv"
	"golang.org/x/net/http/httpguts"
)

// digestAlgorithms are those of RFC 9530 that a Content-Digest may use.
var digestAlgorithms = map[string]func() hash.Hash{"sha-256": sha256.New, "sha-512": sha512.New, "md5": md5.New}

// bodyDigest is a digest that a request states for its body.
type bodyDigest struct {
	header   string
	expected []byte
	hash.Hash
}

// digestFields are the canonical names of the fields that state a digest.
var digestFields = []string{"Content-Md5", "Content-Digest"}

// checkTrailers refuses a digest in a trailer that r has declared or, after its body, sent.
func checkTrailers(r *http.Request) error {
	for _, name := range digestFields {
		// A declared trailer is nil until it arrives. Its declaration stays in r.Header if a proxy has removed the chunking.
		values, isPresent := r.Trailer[name]
		if len(values) > 0 || isPresent && values == nil || httpguts.HeaderValuesContainsToken(r.Header["Trailer"], name) {
			return newMalformedError("%s is a trailer, expected a header", name)
		}
	}
	return nil
}

// registerDigestTrailers adds empty, non-nil entries to r.Trailer, of which the HTTP/2 server fills only the existing keys.
func registerDigestTrailers(r *http.Request) {
	if r.Trailer != nil {
		for _, name := range digestFields {
			r.Trailer[name] = []string{}
		}
	}
}

// parseBodyDigests returns the digests in Content-MD5 and Content-Digest. It refuses those that it could not check.
func parseBodyDigests(r *http.Request) (digests []bodyDigest, _ error) {
	if err := checkTrailers(r); err != nil {
		return nil, err
	}
	for _, text := range r.Header.Values("Content-MD5") {
		expected, err := base64.StdEncoding.DecodeString(text)
		if err != nil || len(expected) != md5.Size {
			return nil, newMalformedError("Content-MD5 is %q, expected %d bytes in base64", text, md5.Size)
		}
		digests = append(digests, bodyDigest{"Content-MD5", expected, md5.New()})
	}
	lines, md5Count := r.Header.Values("Content-Digest"), len(digests)
	if len(lines) == 0 {
		return digests, nil
	}
	members, err := httpsfv.UnmarshalDictionary(lines)
	if err != nil {
		return nil, newMalformedError("invalid Content-Digest: %v", err)
	}
	for algorithm, newHash := range digestAlgorithms {
		if member, isPresent := members.Get(algorithm); isPresent {
			item, _ := member.(httpsfv.Item)
			expected, _ := item.Value.([]byte)
			digests = append(digests, bodyDigest{"Content-Digest " + algorithm, expected, newHash()})
		}
	}
	if len(digests) == md5Count {
		return nil, newMalformedError("Content-Digest has %q, expected sha-256, sha-512 or md5", members.Names())
	}
	return digests, nil
}

// bodyReader times out a client that stops sending its body, fails once its token is revoked, and feeds the digests.
type bodyReader struct {
	io.ReadCloser
	w           *responseWriter
	digests     []bodyDigest
	checkAccess func() error
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	b.w.setReadDeadline(time.Now().Add(clientTimeout))
	count, err := b.ReadCloser.Read(buffer)
	if err := b.checkAccess(); err != nil {
		return 0, err
	}
	for _, digest := range b.digests {
		digest.Write(buffer[:count])
	}
	if err == io.EOF {
		// net/http now reads in the background, and a timeout there would cancel the request.
		b.w.setReadDeadline(time.Time{})
	}
	return count, err
}

// checkDigests requires that the whole body has been read.
func (b *bodyReader) checkDigests() error {
	for _, digest := range b.digests {
		if actual := digest.Sum(nil); !bytes.Equal(actual, digest.expected) {
			return newMalformedError("the body does not match %s: its digest is %s",
				digest.header, base64.StdEncoding.EncodeToString(actual))
		}
	}
	return nil
}
