package membership

import "github.com/vanterra/gimbal/internal/blob"

// ListServiceTokens returns the tokens of the held policy that have IsS3Service, by their HashToken.
func (a *Agent) ListServiceTokens() map[blob.Hash]Token {
	tokens := map[blob.Hash]Token{}
	for hash, token := range a.policy.Load().Tokens {
		if token.IsS3Service {
			tokens[hash] = token
		}
	}
	return tokens
}
