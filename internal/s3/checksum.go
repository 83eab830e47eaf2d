package s3

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"hash"
	"io"
	"reflect"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// getChecksum returns the checksum in message, a pointer to one of the many S3 structures that have a field for each
// algorithm. A checksum that arrives in a trailer, which versitygw verifies, has an algorithm but no value.
func getChecksum(message any, trailerAlgorithm types.ChecksumAlgorithm) catalog.Checksum {
	for _, algorithm := range trailerAlgorithm.Values() {
		if field := getChecksumField(message, string(algorithm)); field != nil && *field != nil && **field != "" {
			return catalog.Checksum{Algorithm: string(algorithm), Value: strings.Clone(**field)}
		}
	}
	return catalog.Checksum{Algorithm: strings.Clone(string(trailerAlgorithm))}
}

// setChecksum sets the field of message for the algorithm of checksum.
func setChecksum(message any, checksum catalog.Checksum) {
	if checksum.Value != "" {
		*getChecksumField(message, checksum.Algorithm) = &checksum.Value
	}
}

func getChecksumField(message any, algorithm string) **string {
	field := reflect.ValueOf(message).Elem().FieldByName("Checksum" + strings.ToUpper(algorithm))
	if !field.IsValid() {
		return nil
	}
	return field.Addr().Interface().(**string)
}

func getHashType(algorithm string) utils.HashType { return utils.HashType(strings.ToLower(algorithm)) }

// computeDigest hashes what writeContent writes, and verifies it if expected has a value. The result has a checksum if
// expected has an algorithm.
func computeDigest(expected catalog.Checksum, writeContent func(hashes io.Writer) (size int64, _ error)) (catalog.Digest, error) {
	var checksumHash hash.Hash
	etagHash := md5.New()
	writers := []io.Writer{etagHash}
	if expected.Algorithm != "" {
		var err error
		if checksumHash, err = utils.NewHash(getHashType(expected.Algorithm)); err != nil {
			return catalog.Digest{}, err
		}
		writers = append(writers, checksumHash)
	}
	size, err := writeContent(io.MultiWriter(writers...))
	digest := catalog.Digest{Size: size, ETag: formatETag(etagHash.Sum(nil))}
	if err != nil || checksumHash == nil {
		return digest, err
	}
	digest.Checksum = catalog.Checksum{
		Algorithm: expected.Algorithm, Type: string(types.ChecksumTypeFullObject),
		Value: base64.StdEncoding.EncodeToString(checksumHash.Sum(nil)),
	}
	return digest, verifyChecksum(digest.Checksum, expected)
}

// verifyChecksum ignores the part count that ends a composite value.
func verifyChecksum(actual, expected catalog.Checksum) error {
	actualValue, _, _ := strings.Cut(actual.Value, "-")
	expectedValue, _, _ := strings.Cut(expected.Value, "-")
	if expectedValue != "" && (actual.Algorithm != expected.Algorithm || actualValue != expectedValue) {
		return s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(expected.Algorithm))
	}
	return nil
}

// verifyContentMD5 compares the ETag of digest with expected, which is in base64 or empty.
func verifyContentMD5(digest catalog.Digest, expected string) error {
	switch decoded, err := base64.StdEncoding.DecodeString(expected); {
	case expected == "":
	case err != nil || len(decoded) != md5.Size:
		return s3err.GetInvalidDigestErr(expected)
	case formatETag(decoded) != digest.ETag:
		return s3err.GetAPIError(s3err.ErrBadDigest)
	}
	return nil
}

func formatETag(md5Sum []byte) string { return fmt.Sprintf(`"%x"`, md5Sum) }

// combineChecksums returns the checksum of an object from those of its parts. declared has its algorithm and type.
func combineChecksums(declared catalog.Checksum, parts []catalog.Digest) (_ catalog.Checksum, err error) {
	switch types.ChecksumType(declared.Type) {
	case types.ChecksumTypeFullObject:
		declared.Value = parts[0].Checksum.Value
		for i := 1; i < len(parts) && err == nil; i++ {
			algorithm := types.ChecksumAlgorithm(declared.Algorithm)
			declared.Value, err = utils.AddCRCChecksum(algorithm, declared.Value, parts[i].Checksum.Value, parts[i].Size)
		}
	case types.ChecksumTypeComposite:
		composite, err := utils.NewCompositeChecksumReader(getHashType(declared.Algorithm))
		for i := 0; i < len(parts) && err == nil; i++ {
			err = composite.Process(parts[i].Checksum.Value)
		}
		if err != nil {
			return declared, err
		}
		declared.Value = fmt.Sprintf("%s-%d", composite.Sum(), len(parts))
	}
	return declared, err
}
