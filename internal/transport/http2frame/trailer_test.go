package http2frame

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestOnlyRequestsWithABodyGetATrailerDeclaration(t *testing.T) {
	input := bytes.NewBufferString(http2.ClientPreface)
	var block bytes.Buffer
	writer, encoder := http2.NewFramer(input, nil), hpack.NewEncoder(&block)
	// All blocks but the first refer to the dynamic table.
	fields := []hpack.HeaderField{{Name: ":method", Value: "PUT"}, {Name: "x-name", Value: "value"}}
	const variantCount, endsStream, isContinued, isPadded, hasPriority = 16, 1, 2, 4, 8
	for variant := range uint8(variantCount) {
		block.Reset()
		for _, field := range fields {
			require.NoError(t, encoder.WriteField(field))
		}
		frame := http2.HeadersFrameParam{
			StreamID: 1, BlockFragment: block.Bytes(), EndStream: variant&endsStream != 0, EndHeaders: variant&isContinued == 0,
			PadLength: variant & isPadded, Priority: http2.PriorityParam{Weight: variant & hasPriority},
		}
		if !frame.EndHeaders {
			frame.BlockFragment = block.Next(1)
		}
		require.NoError(t, writer.WriteHeaders(frame))
		if !frame.EndHeaders {
			require.NoError(t, writer.WriteContinuation(1, true, block.Bytes()))
		}
		require.NoError(t, writer.WriteDataPadded(1, false, []byte("body"), make([]byte, 3)))
	}
	output, err := io.ReadAll(DeclareTrailers(bytes.NewReader(input.Bytes()), 1<<16))
	require.NoError(t, err)
	require.NoError(t, iotest.TestReader(DeclareTrailers(iotest.OneByteReader(input), 1<<16), output))

	require.Equal(t, http2.ClientPreface, string(output[:clientPrefaceSize]))
	reader := http2.NewFramer(nil, bytes.NewReader(output[clientPrefaceSize:]))
	reader.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for variant := range variantCount {
		expected := slices.Clone(fields)
		if variant&endsStream == 0 {
			expected = append(expected, hpack.HeaderField{Name: "trailer", Value: "x"})
		}
		frame, err := reader.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, expected, frame.(*http2.MetaHeadersFrame).Fields, "variant %d", variant)
		frame, err = reader.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "body", string(frame.(*http2.DataFrame).Data()))
	}
}

func TestInvalidAndOversizedFramesGetNoTrailerDeclaration(t *testing.T) {
	for name, frame := range map[string]string{
		"no Pad Length":     "\x00\x00\x00\x01\x0c\x00\x00\x00\x01",
		"excessive padding": "\x00\x00\x02\x01\x0c\x00\x00\x00\x01\x02\x00",
		"oversized":         "\x00\x00\x20\x01\x04\x00\x00\x00\x01" + strings.Repeat("\x82", 32),
	} {
		input := http2.ClientPreface + frame + string(EncodePing(1))
		require.NoError(t, iotest.TestReader(DeclareTrailers(strings.NewReader(input), 32), []byte(input)), name)
	}
}

func FuzzTrailerDeclarationIsIndependentOfReadSizes(f *testing.F) {
	f.Add("\x00\x00\x03\x01\x0c\x00\x00\x00\x01\x01\x82\x00" + string(EncodePing(1)))
	f.Fuzz(func(t *testing.T, frames string) {
		input := http2.ClientPreface + frames
		expected, expectedErr := io.ReadAll(DeclareTrailers(strings.NewReader(input), 64))
		output, err := io.ReadAll(iotest.OneByteReader(DeclareTrailers(iotest.OneByteReader(strings.NewReader(input)), 64)))
		require.Equal(t, expected, output)
		require.Equal(t, expectedErr, err)
	})
}
