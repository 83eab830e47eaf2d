package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/versity/versitygw/auth"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

// keyCheckInterval is how long a key is accepted before the catalog and a gateway are asked about it again.
const keyCheckInterval = 5 * time.Second

// CreateKey adds an access key that acts with the token of gateway, for that token's owner.
func CreateKey(ctx context.Context, keys *catalog.Catalog, gateway client.Config) (*catalog.Key, error) {
	cluster, err := client.New(gateway)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	token, err := cluster.DescribeToken(ctx)
	if err != nil {
		return nil, err
	}
	if !token.CanDelete {
		return nil, fmt.Errorf("the token of owner %q lacks --allow-delete, which replacing an object needs", token.Owner)
	}
	key := catalog.Key{
		AccessKey: "GK" + rand.Text()[:18], SecretKey: (rand.Text() + rand.Text())[:40],
		Owner: token.Owner, Token: gateway.Token, CreatedAt: time.Now(),
	}
	return &key, keys.CreateKey(ctx, key)
}

// accounts resolves access keys for versitygw. An account's Access is its owner, so that all keys of one owner have
// the same rights, and its SessionToken is the key's token.
type accounts struct {
	// IAMServiceSingle refuses the administration methods.
	auth.IAMServiceSingle

	ctx     context.Context
	catalog *catalog.Catalog
	gateway client.Config
	checks  singleflight.Group
	// checkedKeys maps access keys of the catalog to a checkedKey, and clients their tokens to a *client.Client.
	checkedKeys, clients sync.Map
	// accessKeys maps the secret key of each accepted account to its access key.
	accessKeys sync.Map
}

type checkedKey struct {
	account   auth.Account
	err       error
	expiresAt time.Time
}

// GetUserAccount accepts a key only while a gateway accepts its token.
func (a *accounts) GetUserAccount(accessKey string) (auth.Account, error) {
	result, isKnown := a.checkedKeys.Load(accessKey)
	if !isKnown || time.Now().After(result.(checkedKey).expiresAt) {
		accessKey := strings.Clone(accessKey)
		result, _, _ = a.checks.Do(accessKey, func() (any, error) { return a.checkKey(accessKey), nil })
	}
	return result.(checkedKey).account, result.(checkedKey).err
}

// checkAccount refuses an authenticated account whose key has stopped working since its request began.
func (a *accounts) checkAccount(account auth.Account) error {
	accessKey, isKnown := a.accessKeys.Load(account.Secret)
	if !isKnown {
		return errAccessDenied
	}
	_, err := a.GetUserAccount(accessKey.(string))
	if errors.Is(err, auth.ErrNoSuchUser) {
		return errAccessDenied
	}
	return err
}

func (a *accounts) checkKey(accessKey string) checkedKey {
	result := checkedKey{expiresAt: time.Now().Add(keyCheckInterval)}
	key, err := a.catalog.GetKey(a.ctx, accessKey)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) {
		a.checkedKeys.Delete(accessKey)
		return checkedKey{err: auth.ErrNoSuchUser}
	} else if err != nil {
		return checkedKey{err: err}
	}
	ctx, cancel := context.WithTimeout(a.ctx, keyCheckInterval)
	defer cancel()
	switch _, err := a.getClient(key.Token).DescribeToken(ctx); {
	case errors.Is(err, client.ErrUnauthorized):
		result.err = auth.ErrNoSuchUser
	case err != nil:
		return checkedKey{err: errClusterUnavailable}
	default:
		a.accessKeys.Store(key.SecretKey, accessKey)
		result.account = auth.Account{
			Access: key.Owner, Secret: key.SecretKey, Role: auth.RoleUserPlus, SessionToken: key.Token,
		}
	}
	a.checkedKeys.Store(accessKey, result)
	return result
}

// getClient returns the client that sends token, which is empty for anonymous reads.
func (a *accounts) getClient(token string) *client.Client {
	cached, isCached := a.clients.Load(token)
	if !isCached {
		config := a.gateway
		config.Token = token
		created, _ := client.New(config) // Serve has checked the URLs, and CreateKey the token.
		cached, _ = a.clients.LoadOrStore(token, created)
	}
	return cached.(*client.Client)
}
