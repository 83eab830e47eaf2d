package clientcli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/vanterra/gimbal/internal/base/textfile"
)

// TokenFlags select a bearer token.
type TokenFlags struct {
	Token     string `env:"GIMBAL_TOKEN" placeholder:"TOKEN" help:"Bearer token. Other users can see arguments: prefer the variable or --token-file."`
	TokenFile string `env:"GIMBAL_TOKEN_FILE" placeholder:"FILE" predictor:"file" help:"File that holds the bearer token."`

	hasTokenFlag bool
}

// AfterApply is a hook of kong. It lets either token flag override both environment variables.
func (f *TokenFlags) AfterApply(ctx *kong.Context) error {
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

// SelectToken returns localToken only if the user has given none. An empty flag or file means no token.
func (f TokenFlags) SelectToken(localToken string) (string, error) {
	if f.TokenFile == "" {
		if f.Token == "" && !f.hasTokenFlag {
			return localToken, nil
		}
		return f.Token, nil
	}
	content, err := textfile.ReadFile(f.TokenFile)
	token := strings.TrimSpace(string(content))
	if err == nil && f.Token != "" && f.Token != token {
		err = fmt.Errorf("GIMBAL_TOKEN differs from the token in GIMBAL_TOKEN_FILE (%s); unset one of them", f.TokenFile)
	}
	return token, err
}
