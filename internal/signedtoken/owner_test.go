package signedtoken

import (
	"encoding/json"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func TestOwnersThatJSONWouldMergeAreRefused(t *testing.T) {
	for encodedOwner, isValid := range map[string]bool{`"ada-\ud83d"`: false, `"ada-\ud83e"`: false, "\"ada-\xff\"": false, `"ada-\ud83d\ude00"`: true} {
		fields := testClaims.encodeFields()
		fields["sub"] = json.RawMessage(encodedOwner)
		text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, fields).SignedString(testKey)
		require.NoError(t, err)
		_, err = ParseToken(text)
		require.Equal(t, isValid, err == nil, "sub=%q: %v", encodedOwner, err)
	}
}
