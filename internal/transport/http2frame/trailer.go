package http2frame

import "io"

const (
	flagPadded = 8
	// trailerDeclaration is the field "trailer: x" as an HPACK literal that leaves the dynamic table unchanged (RFC 7541, section 6.2.2).
	trailerDeclaration = "\x00\x07trailer\x01x"
	// PlaceholderTrailer is the key that trailerDeclaration adds to http.Request.Trailer.
	PlaceholderTrailer = "X"
)

// trailerDeclarer returns the parts of the current frame in the order of its fields.
type trailerDeclarer struct {
	prefix      []byte
	payloadSize int
	declaration string
	paddingSize int

	source       io.Reader
	maxFrameSize int
	// buffer holds a frame's header and its Pad Length.
	buffer [frameHeaderSize + 1]byte
	// expectsBody is set if the latest HEADERS frame has left its stream open, which that of trailers never does.
	expectsBody bool
}

// DeclareTrailers returns the bytes of a client with a Trailer field added to each request that has a body. net/http
// discards all trailers of a request that declares none. No payload grows beyond maxFrameSize, which must exceed the
// server's limit on headers. After an error, the result must not be read again.
func DeclareTrailers(source io.Reader, maxFrameSize int) io.Reader {
	return &trailerDeclarer{source: source, maxFrameSize: maxFrameSize, payloadSize: clientPrefaceSize}
}

func (d *trailerDeclarer) Read(data []byte) (count int, err error) {
	switch {
	case len(d.prefix) > 0:
		count = copy(data, d.prefix)
		d.prefix = d.prefix[count:]
	case d.payloadSize > 0:
		count, err = d.source.Read(data[:min(len(data), d.payloadSize)])
		d.payloadSize -= count
	case d.declaration != "":
		count = copy(data, d.declaration)
		if d.declaration = d.declaration[count:]; d.declaration == "" {
			d.payloadSize = d.paddingSize
		}
	default:
		if err = d.beginFrame(); err == nil {
			return d.Read(data)
		}
	}
	return count, err
}

// beginFrame extends the last frame of a header block. After an added CONTINUATION frame, net/http would answer an
// invalid or oversized header by closing the connection instead of its stream.
func (d *trailerDeclarer) beginFrame() error {
	header := d.buffer[:frameHeaderSize]
	if _, err := io.ReadFull(d.source, header); err != nil {
		return err
	}
	d.prefix, d.payloadSize, d.paddingSize = header, getPayloadSize(header), 0
	frameType, flags, extendedSize := header[typeOffset], header[flagsOffset], d.payloadSize+len(trailerDeclaration)
	if frameType == typeHeaders {
		d.expectsBody = flags&flagEndStream == 0
	} else if frameType != typeContinuation {
		return nil
	}
	if !d.expectsBody || flags&flagEndHeaders == 0 || extendedSize > d.maxFrameSize {
		return nil
	}
	if frameType == typeHeaders && flags&flagPadded != 0 {
		if d.payloadSize == 0 {
			return nil // The server refuses this frame.
		}
		if _, err := io.ReadFull(d.source, d.buffer[frameHeaderSize:]); err != nil {
			return err
		}
		d.prefix, d.payloadSize, d.paddingSize = d.buffer[:], d.payloadSize-1, int(d.buffer[frameHeaderSize])
		if d.paddingSize > d.payloadSize {
			return nil // The server refuses this frame.
		}
	}
	header[0], header[1], header[2] = byte(extendedSize>>16), byte(extendedSize>>8), byte(extendedSize)
	d.payloadSize, d.declaration = d.payloadSize-d.paddingSize, trailerDeclaration
	return nil
}
