package catalog

import (
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPageOfEscapedKeysFitsInAResponse(t *testing.T) {
	const maxDocumentSize = 4 << 20 // versitygw's limit.
	var rows []Summary
	for i := range 1000 {
		rows = append(rows, Summary{Key: fmt.Sprintf("%04d", i) + strings.Repeat("'", MaxKeySize-4)})
	}
	scanRows := func(start Position, rowCount int) (selected []Summary, _ error) {
		for _, row := range rows {
			if row.Key >= start.Key && len(selected) < rowCount {
				selected = append(selected, row)
			}
		}
		return selected, nil
	}
	var listed []Summary
	for page := (Page[Summary]{IsTruncated: true}); page.IsTruncated; listed = append(listed, page.Rows...) {
		var err error
		page, err = listPage(Query{After: page.Next, Limit: len(rows)}, scanRows)
		require.NoError(t, err)
		document, err := xml.Marshal(page.Rows)
		require.NoError(t, err)
		require.Less(t, len(document), maxDocumentSize)
	}
	require.True(t, slices.Equal(rows, listed), "the pages have %d of %d rows", len(listed), len(rows))
}
