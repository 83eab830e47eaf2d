package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
)

type tokenCommand struct {
	Create createTokenCommand `cmd:"" help:"Create a token and print its secret, which is stored nowhere."`
	List   listTokensCommand  `cmd:"" help:"List the tokens."`
	Revoke revokeTokenCommand `cmd:"" help:"Revoke a token."`
}

type createTokenCommand struct {
	operatorFlags

	Name      string `arg:"" help:"Unique name of the token."`
	CanDelete bool   `name:"allow-delete" help:"Let the token delete blobs, besides writing them."`
}

type listTokensCommand struct{ operatorFlags }

type revokeTokenCommand struct {
	operatorFlags

	Name string `arg:"" help:"Name of the token."`
}

func (c *createTokenCommand) Run(ctx context.Context, g *globals) error {
	secret := rand.Text()
	token := &control.NewToken{Name: c.Name, Hash: membership.HashToken(secret), CanDelete: c.CanDelete}
	if _, err := c.changePolicy(ctx, g, control.PolicyChange{AddToken: token}); err != nil {
		return err
	}
	fmt.Println(secret)
	return nil
}

func (c *listTokensCommand) Run(ctx context.Context, g *globals) error {
	listing, err := c.changePolicy(ctx, g, control.PolicyChange{})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tCAN DELETE\tCREATED")
	for _, token := range listing.Tokens {
		fmt.Fprintf(table, "%s\t%t\t%s\n", token.Name, token.CanDelete, token.CreatedAt.Format(time.RFC3339))
	}
	return table.Flush()
}

func (c *revokeTokenCommand) Run(ctx context.Context, g *globals) error {
	// The controller ignores an unknown name, and a typing error must not pass for a revocation.
	listing, err := c.changePolicy(ctx, g, control.PolicyChange{})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(listing.Tokens, func(token membership.Token) bool { return token.Name == c.Name }) {
		return fmt.Errorf("no token is named %q", c.Name)
	}
	_, err = c.changePolicy(ctx, g, control.PolicyChange{RevokeTokens: []string{c.Name}})
	return err
}
