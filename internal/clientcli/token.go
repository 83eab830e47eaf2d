package clientcli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// AfterApply is a hook of kong. It lets either token flag override both environment variables.
func (f *clientFlags) AfterApply(ctx *kong.Context) error {
	hasFlag := func(name string) bool {
		return slices.ContainsFunc(ctx.Path, func(path *kong.Path) bool { return path.Flag != nil && path.Flag.Name == name })
	}
	switch hasToken, hasTokenFile := hasFlag("token"), hasFlag("token-file"); {
	case hasToken && hasTokenFile:
		return errors.New("--token excludes --token-file")
	case hasToken:
		f.TokenFile, f.hasTokenFlag = "", true
	case hasTokenFile:
		f.Token, f.hasTokenFlag = "", true
	}
	return nil
}

// selectToken returns localToken only if the user has given none. An empty flag or file means no token.
func (f clientFlags) selectToken(localToken string) (string, error) {
	if f.TokenFile == "" {
		if f.Token == "" && !f.hasTokenFlag {
			return localToken, nil
		}
		return f.Token, nil
	}
	content, err := os.ReadFile(f.TokenFile)
	token := strings.TrimSpace(string(content))
	if err == nil && f.Token != "" && f.Token != token {
		err = fmt.Errorf("GIMBAL_TOKEN differs from the token in GIMBAL_TOKEN_FILE (%s); unset one of them", f.TokenFile)
	}
	return token, err
}
