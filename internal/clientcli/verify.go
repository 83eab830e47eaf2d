package clientcli

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/vanterra/gimbal/client"
	"github.com/vanterra/gimbal/internal/base/textfile"
)

type verifyCommand struct {
	Path       string `arg:"" name:"file" predictor:"file" help:"Certificates: JSON objects from put --json, certificate or the gateway, or lines of base64; - is standard input."`
	Content    string `placeholder:"FILE" env:"-" predictor:"file" help:"Also require that each certificate is for the content of this file."`
	ClusterKey string `placeholder:"FILE" predictor:"file" help:"Public key of the cluster. Default: that of the cluster in --dir."`
	outputFlags
}

func (c *verifyCommand) Run(g *Globals) error {
	clusterKey, err := loadClusterKey(c.ClusterKey, g)
	if err != nil {
		return err
	}
	contentID, err := c.hashContent()
	if err != nil {
		return err
	}
	input := os.Stdin
	if c.Path != standardStreamPath {
		if input, err = os.Open(c.Path); err != nil {
			return err
		}
		defer input.Close()
	}
	lines := bufio.NewScanner(textfile.NewReader(input))
	lines.Buffer(nil, client.MaxCertificateJSONSize)
	lines.Split(scanCertificate)
	result := errors.New("found no certificate in " + formatPath(c.Path))
	for number := 0; lines.Scan(); {
		line := bytes.TrimSpace(lines.Bytes())
		if len(line) == 0 {
			continue
		}
		number++
		certificate, err := verifyCertificateLine(line, clusterKey, contentID)
		if err != nil {
			return fmt.Errorf("%s, certificate %d: %w", formatPath(c.Path), number, err)
		}
		text := fmt.Sprintf("%s  valid  %d bytes  epoch %d  %s",
			certificate.ID, certificate.Size, certificate.Epoch, formatReference(certificate))
		if result = c.printResult(certificate, text); result != nil {
			return result
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read %s: %w", formatPath(c.Path), err)
	}
	return result
}

// scanCertificate is a bufio.SplitFunc that returns a JSON object, which may span lines, or else one line.
func scanCertificate(data []byte, isAtEOF bool) (int, []byte, error) {
	if bytes.HasPrefix(bytes.TrimLeft(data, " \t"), []byte("{")) {
		var object json.RawMessage
		decoder := json.NewDecoder(bytes.NewReader(data))
		if err := decoder.Decode(&object); err == nil {
			return int(decoder.InputOffset()), object, nil
		} else if errors.Is(err, io.ErrUnexpectedEOF) && !isAtEOF {
			return 0, nil, nil
		}
	}
	return bufio.ScanLines(data, isAtEOF)
}

// hashContent returns nil without --content.
func (c *verifyCommand) hashContent() (*client.ID, error) {
	if c.Content == "" {
		return nil, nil
	}
	file, err := os.Open(c.Content)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	id, err := client.ComputeID(file)
	return &id, err
}

// verifyCertificateLine also requires that the unsigned fields of a JSON line agree with the certificate.
func verifyCertificateLine(line []byte, clusterKey ed25519.PublicKey, contentID *client.ID) (*client.Certificate, error) {
	var claimed client.Certificate
	var err error
	if line[0] == '{' {
		err = json.Unmarshal(line, &claimed)
	} else {
		claimed.Encoded, err = base64.StdEncoding.AppendDecode(nil, line)
	}
	if err != nil {
		return nil, fmt.Errorf("expected a JSON object or base64: %w", err)
	}
	certificate, err := client.VerifyCertificate(claimed.Encoded, clusterKey)
	if err != nil {
		return nil, err
	}
	if !matchClaimedFields(&claimed, certificate) {
		return nil, fmt.Errorf("JSON fields differ from the certificate, which says: %s  %d bytes  %s",
			certificate.ID, certificate.Size, formatReference(certificate))
	}
	if contentID != nil && *contentID != certificate.ID {
		return nil, fmt.Errorf("certificate is for blob %s, but --content hashes to %s", certificate.ID, contentID)
	}
	return certificate, nil
}

// matchClaimedFields ignores the fields that the JSON of the first release, or a line of base64, lacks.
func matchClaimedFields(claimed, signed *client.Certificate) bool {
	hasReference := claimed.Owner != "" || claimed.Reference != "" || claimed.Visibility != ""
	if hasReference && (claimed.Owner != signed.Owner || claimed.Reference != signed.Reference ||
		claimed.Visibility != signed.Visibility) {
		return false
	}
	return claimed.ID == client.ID{} || claimed.ID == signed.ID && claimed.Size == signed.Size &&
		(claimed.ExpiresAt == nil) == (signed.ExpiresAt == nil) &&
		(claimed.ExpiresAt == nil || claimed.ExpiresAt.Equal(*signed.ExpiresAt))
}
