package verifier

import (
	"crypto/sha256"
	"sync"

	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
)

// The cache keeps the 65,536 to 131,072 most recently used tokens, in about 40 MiB. With few shards, the headers of
// their maps stay in the CPU's caches.
const (
	shardCount     = 32
	generationSize = 2048
)

type tokenHash [sha256.Size]byte

// tokenCache holds verified tokens. It has no secret, and no invalid token can evict an entry.
type tokenCache struct{ shards [shardCount]cacheShard }

// cacheShard discards previous when current is full. A hit in previous moves the token to current.
type cacheShard struct {
	mutex             sync.Mutex
	current, previous map[tokenHash]*Token
}

// findToken returns nil for a miss.
func (c *tokenCache) findToken(hash tokenHash) *Token {
	shard := &c.shards[hash[0]%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	token := shard.current[hash]
	if token == nil {
		if token = shard.previous[hash]; token != nil {
			shard.addTokenLocked(hash, token)
		}
	}
	return token
}

func (c *tokenCache) addToken(hash tokenHash, token *Token) {
	shard := &c.shards[hash[0]%shardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.addTokenLocked(hash, token)
}

func (s *cacheShard) addTokenLocked(hash tokenHash, token *Token) {
	if s.current == nil || len(s.current) >= generationSize {
		s.current, s.previous = map[tokenHash]*Token{}, s.current
	}
	s.current[hash] = token
}

// issuerKey is an issuer with its parsed key.
type issuerKey struct {
	membership.Issuer
	publicKey signedtoken.PublicKey
}

// keyCache has one *issuerKey for each name that the operator has added and a token has used.
type keyCache struct{ keys sync.Map }

func (c *keyCache) getKey(issuer membership.Issuer) (*issuerKey, error) {
	if cached, isCached := c.keys.Load(issuer.Name); isCached && cached.(*issuerKey).HasSameRights(issuer) {
		return cached.(*issuerKey), nil
	}
	publicKey, err := signedtoken.ParsePublicKey(issuer.PublicKey)
	if err != nil {
		return nil, err
	}
	key := &issuerKey{issuer, publicKey}
	c.keys.Store(issuer.Name, key)
	return key, nil
}
