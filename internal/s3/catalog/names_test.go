package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseName(t *testing.T) {
	for text, expected := range map[string]Name{
		"s3/OLD":               {Random: "OLD"},
		"s3/OLD/17":            {Random: "OLD"},
		"s3/ID/0-OLD":          {CatalogID: "ID", Random: "OLD"},
		"s3/ID/123-NEW":        {CatalogID: "ID", Sequence: 123, Random: "NEW"},
		"s3/retained/ID/1-NEW": {CatalogID: "ID", Sequence: 1, Random: "NEW"},
		"s3/ID/grant-GRANT":    {CatalogID: "ID", IsGrant: true, Random: "GRANT"},
	} {
		actual, isValid := ParseName(text)
		require.True(t, isValid, text)
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"", "s3/", "s3-part/ID", "s3/backup/1", "s3/ID/", "s3/ID/-1-NEW", "s3/ID/1-", "s3/ID/grant-", "s3/ID/1-NEW/2"} {
		_, isValid := ParseName(text)
		require.False(t, isValid, text)
	}
}

func FuzzParseName(f *testing.F) {
	f.Add("s3/ID/123-NEW")
	f.Add("s3/OLD/2")
	f.Fuzz(func(t *testing.T, text string) {
		if name, isValid := ParseName(text); isValid && name.CatalogID != "" && !name.IsGrant {
			again, isValid := ParseName((&Catalog{id: name.CatalogID}).formatRetentionName(name.Sequence, name.Random))
			require.True(t, isValid)
			require.Equal(t, name, again)
		}
	})
}
