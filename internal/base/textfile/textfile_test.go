package textfile

import (
	"bytes"
	"io"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func FuzzReaderReturnsTheTextOfEachEncoding(f *testing.F) {
	for _, text := range []string{"", "a", "ab", "café\r\n", "\xff\x00"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		// The first character keeps a mark in text from being the file's.
		text = "-" + text
		inputs := [][]byte{[]byte(text), []byte("\ufeff" + text)}
		if utf8.ValidString(text) {
			encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(text))
			require.NoError(t, err)
			inputs = append(inputs, encoded)
		}
		for _, input := range inputs {
			decoded, err := io.ReadAll(NewReader(bytes.NewReader(input)))
			require.NoError(t, err)
			require.Equal(t, text, string(decoded))
		}
	})
}
