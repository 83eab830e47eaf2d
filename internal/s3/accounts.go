package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/auth"
	"golang.org/x/sync/singleflight"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/wait"
	"github.com/vanterra/gimbal/internal/s3/catalog"
)

const (
	// keyCheckInterval is how long a key is accepted before the catalog and a gateway are asked about it again.
	keyCheckInterval = 5 * time.Second
	// keyCheckRetryDelay is the time between the key checks of a write while the cluster is unavailable.
	keyCheckRetryDelay = 250 * time.Millisecond
	// keyPollInterval is how often a signed download looks at the last check of its key.
	keyPollInterval = time.Second
)

// checkKeyToken refuses a token with fewer rights than an access key, whose requests use the service token.
func checkKeyToken(token *client.TokenInfo) error {
	switch {
	case token.Issuer != "":
		return fmt.Errorf(`the token is signed by the issuer %q, expected one from "gimbal token create": an access key cannot keep its limits`, token.Issuer)
	case !token.CanDelete:
		return fmt.Errorf("the token of owner %q lacks --allow-delete, which replacing an object needs", token.Owner)
	}
	return nil
}

// CreateKey adds an access key that acts for the owner of the token of gateway, until that is revoked.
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
	if err := checkKeyToken(token); err != nil {
		return nil, err
	}
	key := catalog.Key{
		AccessKey: "GK" + rand.Text()[:18], SecretKey: (rand.Text() + rand.Text())[:40],
		Owner: token.Owner, Token: gateway.Token, CreatedAt: time.Now(),
	}
	return &key, keys.CreateKey(ctx, key)
}

// accounts resolves access keys for versitygw. An account's Access is its owner, so that all keys of one owner have
// the same rights.
type accounts struct {
	// IAMServiceSingle refuses the administration methods.
	auth.IAMServiceSingle

	ctx      context.Context
	catalog  *catalog.Catalog
	gateways *gateways
	// silence ends a key check.
	silence *silenceDetector
	// formTime is when the authentication of the latest POST form began.
	formTime atomic.Pointer[time.Time]
	checks   singleflight.Group
	// checkedKeys maps access keys of the catalog to a checkedKey.
	checkedKeys sync.Map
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
	if a.hasRecentForm() { // The caller may be that form, which a browser does not repeat.
		if err := a.waitForKeyCheck(accessKey, minKeyCheckValidity); err != nil {
			return auth.Account{}, err
		}
	}
	return a.getAccountForRead(accessKey, 0)
}

func (a *accounts) hasRecentForm() bool {
	formTime := a.formTime.Load()
	return formTime != nil && time.Since(*formTime) < keyCheckProbeTimeout
}

// getAccountForRead stops waiting for silent gateways as soon as a read does, while the check continues for the writes
// that share it.
func (a *accounts) getAccountForRead(accessKey string, minValidity time.Duration) (auth.Account, error) {
	result, isValid := a.findCheckedKey(accessKey, minValidity)
	if isValid {
		return result.account, result.err
	}
	release, err := a.gateways.readSilence.runRequest(a.ctx, func(ctx context.Context) error {
		result = a.getCheckedKey(ctx, accessKey, minValidity)
		return nil
	})
	if release(); err != nil {
		return auth.Account{}, errClusterUnavailable
	}
	return result.account, result.err
}

// findCheckedKey returns the last check of accessKey, and whether it stays valid for minValidity.
func (a *accounts) findCheckedKey(accessKey string, minValidity time.Duration) (_ checkedKey, isValid bool) {
	cached, _ := a.checkedKeys.Load(accessKey)
	result, isKnown := cached.(checkedKey)
	return result, isKnown && time.Until(result.expiresAt) >= minValidity
}

// startKeyCheck joins the running check of accessKey, if there is one. The result's Val is a checkedKey.
func (a *accounts) startKeyCheck(accessKey string) <-chan singleflight.Result {
	accessKey = strings.Clone(accessKey)
	return a.checks.DoChan(accessKey, func() (any, error) { return a.checkKey(accessKey), nil })
}

// getCheckedKey checks accessKey again unless its last check stays valid for minValidity.
func (a *accounts) getCheckedKey(ctx context.Context, accessKey string, minValidity time.Duration) checkedKey {
	if result, isValid := a.findCheckedKey(accessKey, minValidity); isValid {
		return result
	}
	for startTime := time.Now(); ; {
		select {
		case check := <-a.startKeyCheck(accessKey):
			// A check that had run for keyCheckInterval before this call may have preceded the key's deletion.
			if result := check.Val.(checkedKey); result.err != nil || result.expiresAt.After(startTime) {
				return result
			}
		case <-ctx.Done():
			return checkedKey{err: errClusterUnavailable}
		}
	}
}

// waitForKeyCheck repeats getCheckedKey while the cluster is unavailable or the catalog slow, for the retry budget of a write.
func (a *accounts) waitForKeyCheck(accessKey string, minValidity time.Duration) error {
	ctx, cancel := context.WithTimeout(a.ctx, client.DefaultRetryBudget)
	defer cancel()
	for {
		err := a.getCheckedKey(a.ctx, accessKey, minValidity).err
		if !errors.Is(err, errClusterUnavailable) && !errors.Is(err, catalog.ErrSlowQuery) || !wait.Sleep(ctx, keyCheckRetryDelay) {
			return err
		}
	}
}

// getAccessKey returns the access key of an authenticated account, or "".
func (a *accounts) getAccessKey(account auth.Account) string {
	stored, _ := a.accessKeys.Load(account.Secret)
	accessKey, _ := stored.(string)
	return accessKey
}

// checkAccount refuses an authenticated account whose key has stopped working since its request began. With isWrite, it
// waits for an unavailable cluster.
func (a *accounts) checkAccount(account auth.Account, isWrite bool) (err error) {
	switch accessKey := a.getAccessKey(account); {
	case accessKey == "":
		return errAccessDenied
	case isWrite:
		err = a.waitForKeyCheck(accessKey, 0)
	default:
		_, err = a.getAccountForRead(accessKey, 0)
	}
	if errors.Is(err, auth.ErrNoSuchUser) {
		return errAccessDenied
	}
	return err
}

// waitForRevocation reports whether the key of an authenticated account has stopped working before the end of ctx, or could not
// be checked for maxUnconfirmedDuration.
func (a *accounts) waitForRevocation(ctx context.Context, account auth.Account) bool {
	accessKey := a.getAccessKey(account)
	return accessKey == "" || waitForDenial(ctx, keyPollInterval, func() (bool, error) {
		_, err := a.getAccountForRead(accessKey, keyPollInterval)
		if errors.Is(err, auth.ErrNoSuchUser) {
			return false, nil
		}
		return true, err
	})
}

func (a *accounts) checkKey(accessKey string) checkedKey {
	result := checkedKey{expiresAt: time.Now().Add(keyCheckInterval)}
	key, err := a.catalog.GetKey(catalog.WithPromptTimeout(a.ctx), accessKey)
	if errors.Is(err, catalog.ErrNoSuchAccessKey) {
		a.checkedKeys.Delete(accessKey)
		return checkedKey{err: auth.ErrNoSuchUser}
	} else if err != nil {
		return checkedKey{err: err}
	}
	release, err := a.silence.runRequest(a.ctx, func(ctx context.Context) error {
		token, err := a.gateways.getTokenClient(key.Token, true).DescribeToken(ctx)
		if err == nil && checkKeyToken(token) != nil { // d74b435e created keys from signed tokens.
			return client.ErrUnauthorized
		}
		return err
	})
	if release(); err == nil {
		err = a.verifyRestoredKey(key)
	}
	switch {
	case errors.Is(err, client.ErrUnauthorized) || errors.Is(err, catalog.ErrNoSuchAccessKey):
		result.err = auth.ErrNoSuchUser
	case err != nil:
		return checkedKey{err: errClusterUnavailable}
	default:
		a.accessKeys.Store(key.SecretKey, accessKey)
		result.account = auth.Account{
			Access: key.Owner, Secret: key.SecretKey, Role: auth.RoleUserPlus,
		}
	}
	a.checkedKeys.Store(accessKey, result)
	return result
}
