package s3

import (
	"bytes"
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzNodeCountsBoundWhatTheDecoderFinds(f *testing.F) {
	for _, document := range []string{"<a><b/><b></b></a>", `<a b=">"c = ''/>`, "<a><!-- </ --><![CDATA[</</]]><b/></a>", "<a><a><a>"} {
		f.Add([]byte(document))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		elementCount, attributeCount := countNodes(document)
		decoder := xml.NewDecoder(bytes.NewReader(document))
		for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
			if element, isStart := token.(xml.StartElement); isStart {
				elementCount, attributeCount = elementCount-1, attributeCount-len(element.Attr)
			}
		}
		require.GreaterOrEqual(t, min(elementCount, attributeCount), 0)
	})
}

func TestEqualsSignsInKeysAreNoAttributes(t *testing.T) {
	_, attributeCount := countNodes([]byte(`<Delete xmlns="s3"><Object><Key>year=2026/month=1/day=2</Key></Object></Delete>`))
	require.Equal(t, 1, attributeCount)
}
