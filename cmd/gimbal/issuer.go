package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/vanterra/gimbal/internal/base/textfile"
	"github.com/vanterra/gimbal/internal/committee"
	"github.com/vanterra/gimbal/internal/control"
	"github.com/vanterra/gimbal/internal/membership"
	"github.com/vanterra/gimbal/internal/signedtoken"
)

type issuerCommand struct {
	Add    addIssuerCommand    `cmd:"" help:"Accept the tokens that a key signs."`
	List   listIssuersCommand  `cmd:"" help:"List the issuers."`
	Revoke revokeIssuerCommand `cmd:"" help:"Revoke an issuer, and all its tokens."`
}

type addIssuerCommand struct {
	operatorFlags

	Name          string  `arg:"" help:"Unique name of the issuer, which its tokens have in the claim iss."`
	PublicKeyFile string  `name:"public-key" required:"" env:"-" placeholder:"FILE" predictor:"file" help:"Public key as PEM: Ed25519 for EdDSA, P-256 for ES256, or RSA for RS256."`
	Owner         *string `env:"-" help:"The only owner for whom its tokens act (default: any)."`
}

type listIssuersCommand struct{ operatorFlags }

type revokeIssuerCommand struct {
	operatorFlags

	Name string `arg:"" help:"Name of the issuer."`
}

func (c *addIssuerCommand) Run(ctx context.Context, g *globals) error {
	encodedKey, err := textfile.ReadFile(c.PublicKeyFile)
	if err != nil {
		return err
	}
	// The controller's audit log has the request, so a private key must not reach it.
	key, err := signedtoken.ParsePublicKey(string(encodedKey))
	if err != nil {
		return fmt.Errorf("--public-key %s: %w", c.PublicKeyFile, err)
	}
	issuer := membership.Issuer{Name: c.Name, PublicKey: key.EncodePEM()}
	if c.Owner != nil { // An empty value, as from an unset variable, must not allow every owner.
		if issuer.Owner, err = *c.Owner, signedtoken.ValidateOwner(*c.Owner); err != nil {
			return fmt.Errorf("--owner: %w", err)
		}
	}
	status, err := c.getStatus(ctx, g)
	if err != nil {
		return err
	}
	if status.Format < committee.AccessFormat { // A leader of an earlier release would ignore the issuer.
		return errors.New("an issuer needs format 3: finish the upgrade")
	}
	_, err = c.changePolicy(ctx, g, control.PolicyChange{AddIssuer: &issuer})
	return err
}

func (c *listIssuersCommand) Run(ctx context.Context, g *globals) error {
	listing, err := c.changePolicy(ctx, g, control.PolicyChange{})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tALGORITHM\tOWNER\tCREATED")
	for _, issuer := range listing.Issuers {
		key, err := signedtoken.ParsePublicKey(issuer.PublicKey)
		if err != nil {
			return fmt.Errorf("issuer %s: %w", issuer.Name, err)
		}
		owner := "(any)"
		if issuer.Owner != "" {
			owner = strconv.Quote(issuer.Owner)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", issuer.Name, key.GetAlgorithm(), owner, issuer.CreatedAt.Format(time.RFC3339))
	}
	return table.Flush()
}

func (c *revokeIssuerCommand) Run(ctx context.Context, g *globals) error {
	// The controller ignores an unknown name, and a typing error must not pass for a revocation.
	listing, err := c.changePolicy(ctx, g, control.PolicyChange{})
	if err != nil {
		return err
	}
	isListed := slices.ContainsFunc(listing.Issuers, func(issuer membership.Issuer) bool { return issuer.Name == c.Name })
	if !isListed && !slices.Contains(listing.PendingIssuerRevocations, c.Name) {
		return fmt.Errorf("no issuer is named %q", c.Name)
	}
	_, err = c.changePolicy(ctx, g, control.PolicyChange{RevokeIssuers: []string{c.Name}})
	return err
}
