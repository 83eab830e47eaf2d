package diskcache

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/blob"
)

// A file has a header, the hashes of a proof and the content. The header has the blob's size in 8 bytes, and the proof's
// first stripe, stripe count and length in 4 bytes each, all big-endian. A private file is a random IV and the AES-CTR
// encryption of all that. It needs no checksum, authentication tag or version, since the blob ID verifies what it yields.
const (
	headerSize   = 20
	maxProofSize = 16 << 10
	keyTagSize   = 8
)

var errCorrupt = errors.New("the file is corrupt")

// fileName is "ID.INDEX" for a public stripe. A private one has the encrypted ID, and the tag of the key as a third part.
// An expiry marker ends in "@" and its expiryTime.
type fileName struct {
	id         blob.ID
	index      int
	keyTag     string
	expiryTime int64 // in Unix seconds, or 0 for a stripe
}

func (n fileName) isPrivate() bool { return n.keyTag != "" }

func (n fileName) String() string {
	text := n.id.String() + "." + strconv.Itoa(n.index)
	if n.isPrivate() {
		text += "." + n.keyTag
	}
	if n.isMarker() {
		text += "@" + strconv.FormatInt(n.expiryTime, 10)
	}
	return text
}

// parseFileName accepts only what fileName.String returns.
func parseFileName(text string) (name fileName, isValid bool) {
	stripeText, expiryText, _ := strings.Cut(text, "@")
	idText, rest, _ := strings.Cut(stripeText, ".")
	indexText, keyTag, _ := strings.Cut(rest, ".")
	id, idError := blob.ParseID(idText)
	index, indexError := strconv.ParseUint(indexText, 10, 31)
	name = fileName{id: id, index: int(index), keyTag: keyTag}
	if expiryText != "" {
		name.expiryTime, _ = strconv.ParseInt(expiryText, 10, 64) // After an error, String differs from text.
	}
	return name, idError == nil && indexError == nil && (keyTag == "" || len(keyTag) == keyTagSize) && name.String() == text
}

// privateKey exists only in memory, so the end of the process makes every private file unreadable.
type privateKey struct {
	tag                       string
	nameCipher, contentCipher cipher.Block
}

func newPrivateKey() *privateKey {
	newCipher := func() cipher.Block {
		key := make([]byte, 32)
		_, _ = rand.Read(key)          // It never fails.
		block, _ := aes.NewCipher(key) // It fails only for other key lengths.
		return block
	}
	return &privateKey{tag: rand.Text()[:keyTagSize], nameCipher: newCipher(), contentCipher: newCipher()}
}

// transformID applies a block cipher to both halves of id. They are pseudorandom, so they need no chaining.
func transformID(id blob.ID, transform func(destination, source []byte)) blob.ID {
	transform(id[:aes.BlockSize], id[:aes.BlockSize])
	transform(id[aes.BlockSize:], id[aes.BlockSize:])
	return id
}

func (c *Cache) getFileName(id blob.ID, index int, isPrivate bool) fileName {
	if isPrivate {
		return fileName{id: transformID(id, c.key.nameCipher.Encrypt), index: index, keyTag: c.key.tag}
	}
	return fileName{id: id, index: index}
}

// getBlobID requires that name is public or has the current key.
func (c *Cache) getBlobID(name fileName) blob.ID {
	if name.isPrivate() {
		return transformID(name.id, c.key.nameCipher.Decrypt)
	}
	return name.id
}

// encodeFile returns a buffer from bufferpool.
func (c *Cache) encodeFile(stripe Stripe, isPrivate bool) []byte {
	ivSize, proof := 0, stripe.Proof
	if isPrivate {
		ivSize = aes.BlockSize
	}
	file := bufferpool.Get(ivSize + headerSize + len(proof.Hashes) + len(stripe.Data))[:ivSize]
	file = binary.BigEndian.AppendUint64(file, uint64(proof.BlobSize))
	for _, value := range []int{proof.FirstStripe, proof.StripeCount, len(proof.Hashes)} {
		file = binary.BigEndian.AppendUint32(file, uint32(value))
	}
	file = append(append(file, proof.Hashes...), stripe.Data...)
	if isPrivate {
		_, _ = rand.Read(file[:ivSize]) // It never fails.
		cipher.NewCTR(c.key.contentCipher, file[:ivSize]).XORKeyStream(file[ivSize:], file[ivSize:])
	}
	return file
}

// decodeFile verifies the stripe in file, whose Data is from bufferpool. It returns errCorrupt or an error of file.
func (c *Cache) decodeFile(file io.Reader, name fileName, params blob.Params) (Stripe, error) {
	var header [headerSize]byte
	if name.isPrivate() {
		if err := readExactly(file, header[:aes.BlockSize]); err != nil {
			return Stripe{}, err
		}
		file = cipher.StreamReader{S: cipher.NewCTR(c.key.contentCipher, header[:aes.BlockSize]), R: file}
	}
	if err := readExactly(file, header[:]); err != nil {
		return Stripe{}, err
	}
	getField := func(offset int) int { return int(binary.BigEndian.Uint32(header[offset:])) }
	layout := blob.Layout{Params: params, Size: int64(binary.BigEndian.Uint64(header[:]))}
	firstStripe, stripeCount, proofSize := getField(8), getField(12), getField(16)
	if layout.Validate() != nil || name.index >= layout.GetStripeCount() || max(proofSize, (stripeCount-1)*blob.HashSize) > maxProofSize {
		return Stripe{}, fmt.Errorf("%w: its header is %x", errCorrupt, header)
	}
	hashes := make([]byte, proofSize)
	if err := readExactly(file, hashes); err != nil {
		return Stripe{}, err
	}
	verifier, err := blob.VerifyProof(c.getBlobID(name), layout, firstStripe, stripeCount, hashes)
	if err != nil {
		return Stripe{}, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	data := bufferpool.Get(layout.GetStripeLength(name.index))
	if err = readExactly(file, data); err == nil {
		if err = verifier.Verify(name.index, data); err == nil {
			return Stripe{name.index, data, verifier.GetProof()}, nil
		}
		err = fmt.Errorf("%w: %w", errCorrupt, err)
	}
	bufferpool.Put(data)
	return Stripe{}, err
}

func readExactly(file io.Reader, buffer []byte) error {
	count, err := io.ReadFull(file, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it ends after %d bytes of a part of %d", errCorrupt, count, len(buffer))
	}
	return err
}
