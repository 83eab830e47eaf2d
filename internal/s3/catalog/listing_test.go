package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func drawText(random *rand.Rand, maxLength int) (text string) {
	for range random.IntN(maxLength + 1) {
		text += []string{"a", "B", "/", "é", "\xff"}[random.IntN(5)]
	}
	return text
}

// listNaively returns the keys and common prefixes of all pages. A key may repeat, as those of uploads do.
func listNaively(sortedKeys []string, query Query) (entries []string) {
	for _, key := range sortedKeys {
		rest, hasPrefix := strings.CutPrefix(key, query.Prefix)
		before, _, isGrouped := strings.Cut(rest, query.Delimiter)
		if isGrouped = isGrouped && query.Delimiter != ""; isGrouped {
			key = query.Prefix + before + query.Delimiter
		}
		if hasPrefix && key > query.After.Key && (!isGrouped || !slices.Contains(entries, key)) {
			entries = append(entries, key)
		}
	}
	return entries
}

func listAllPages[T interface{ getPosition() Position }](
	t *testing.T, query Query, list func(Query) (Page[T], error),
) (entries []string) {
	for {
		page, err := list(query)
		require.NoError(t, err)
		pageEntries := page.Prefixes
		for _, row := range page.Rows {
			pageEntries = append(pageEntries, row.getPosition().Key)
		}
		slices.Sort(pageEntries)
		if entries = append(entries, pageEntries...); !page.IsTruncated {
			return entries
		}
		require.Len(t, pageEntries, query.Limit)
		query.After = page.Next
	}
}

func TestListingsMatchANaiveModel(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		var keys []string
		for i := range 120 {
			key := drawText(random, 3) + "a"
			keys = append(keys, key)
			require.NoError(t, f.commitUpload(t.Context(), f.beginUpload(t, key)))
			upload := &Upload{ID: fmt.Sprint(i), Key: key, ExpiresAt: time.Now().Add(time.Hour)}
			require.NoError(t, f.CreateUpload(t.Context(), f.bucket, upload))
		}
		slices.Sort(keys)
		for range 200 {
			query := Query{drawText(random, 1), drawText(random, 2), Position{Key: drawText(random, 3)}, 1 + random.IntN(9), false}
			require.Equal(t, listNaively(slices.Compact(slices.Clone(keys)), query), listAllPages(t, query,
				func(query Query) (Page[Summary], error) { return f.ListObjects(t.Context(), f.bucket, query) }), "%+v", query)
			require.Equal(t, listNaively(keys, query), listAllPages(t, query,
				func(query Query) (Page[Upload], error) { return f.ListUploads(t.Context(), f.bucket, query) }), "%+v", query)
		}
	})
}

func TestListingDoesNotReadTheKeysUnderCommonPrefixes(t *testing.T) {
	var rows []Summary
	for i := range 100_000 {
		rows = append(rows, Summary{Key: fmt.Sprintf("%02d/%03d", i/1000, i%1000)})
	}
	readCount := 0
	page, err := listPage(Query{Delimiter: "/", Limit: 1000}, func(start Position, rowCount int) ([]Summary, error) {
		index, _ := slices.BinarySearchFunc(rows, start.Key, func(row Summary, key string) int {
			return strings.Compare(row.Key, key)
		})
		readCount += rowCount
		return rows[index:min(index+rowCount, len(rows))], nil
	})
	require.NoError(t, err)
	require.Len(t, page.Prefixes, 100)
	require.Less(t, readCount, 1300)
}
