package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/vanterra/gimbal/internal/committee"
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

	Name         string `arg:"" help:"Unique name of the token."`
	Owner        string `env:"-" help:"Owner of the references that the token creates (default: its name)."`
	CanDelete    bool   `name:"allow-delete" help:"Let the token delete its owner's references."`
	CanDeleteAll bool   `name:"allow-delete-all" env:"-" help:"Let the token delete every owner's references."`
	IsS3Service  bool   `name:"s3-service" env:"-" help:"Create the token of gimbal-s3 serve. It reads as any owner, and writes and deletes only the references of S3."`
}

type listTokensCommand struct{ operatorFlags }

type revokeTokenCommand struct {
	operatorFlags

	Name string `arg:"" help:"Name of the token."`
}

func (c *createTokenCommand) Run(ctx context.Context, g *globals) error {
	if c.Owner != "" && c.Owner != c.Name || c.CanDeleteAll || c.IsS3Service {
		status, err := c.getStatus(ctx, g)
		if err != nil {
			return err
		}
		// A leader of an earlier release would create an ordinary token.
		if c.IsS3Service && status.Format < committee.AccessFormat {
			return errors.New("--s3-service needs format 3: finish the upgrade")
		}
		if status.Format < committee.ReferenceFormat {
			return errors.New("--owner and --allow-delete-all need format 2: finish the upgrade")
		}
	}
	secret := rand.Text()
	token := &control.NewToken{
		Name:         c.Name,
		Owner:        c.Owner,
		Hash:         membership.HashToken(secret),
		CanDelete:    c.CanDelete,
		CanDeleteAll: c.CanDeleteAll,
		IsS3Service:  c.IsS3Service,
	}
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
	fmt.Fprintln(table, "NAME\tOWNER\tCAN DELETE\tCAN DELETE ALL\tCREATED")
	for _, token := range listing.Tokens {
		if token.IsS3Service {
			token.Owner = "(s3-service)"
		}
		fmt.Fprintf(table, "%s\t%s\t%t\t%t\t%s\n",
			token.Name, token.Owner, token.CanDelete, token.CanDeleteAll, token.CreatedAt.Format(time.RFC3339))
	}
	return table.Flush()
}

func (c *revokeTokenCommand) Run(ctx context.Context, g *globals) error {
	// The controller ignores an unknown name, and a typing error must not pass for a revocation.
	listing, err := c.changePolicy(ctx, g, control.PolicyChange{})
	if err != nil {
		return err
	}
	isListed := slices.ContainsFunc(listing.Tokens, func(token membership.Token) bool { return token.Name == c.Name })
	if !isListed && !slices.Contains(listing.PendingRevocations, c.Name) {
		return fmt.Errorf("no token is named %q", c.Name)
	}
	_, err = c.changePolicy(ctx, g, control.PolicyChange{RevokeTokens: []string{c.Name}})
	return err
}
