package clientcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/vanterra/gimbal/client"
)

const standardStreamPath = "-"

type putCommand struct {
	Paths    []string        `arg:"" name:"file" predictor:"file" help:"Files and directories to store; - is standard input."`
	Parallel parallelismFlag `default:"32" placeholder:"N" help:"Number of concurrent uploads. Default: 32."`
	newReferenceFlags
	outputFlags
	progressFlags
	clientFlags
}

type putResult struct {
	*client.Certificate
	pathFields
}

func (c *putCommand) Validate() error {
	if index := slices.Index(c.Paths, standardStreamPath); index >= 0 && slices.Contains(c.Paths[index+1:], standardStreamPath) {
		return errors.New("standard input (-) is listed more than once")
	}
	return nil
}

func (c *putCommand) Run(ctx context.Context, g *Globals) error {
	gateway, err := c.newClient(g)
	if err != nil {
		return err
	}
	files := c.listFiles()
	if len(files) == 0 {
		return errors.New("found no regular file to store")
	}
	bar := c.startProgressBar("put")
	defer bar.stopRendering()
	output, errorOutput := bar.getWriter(os.Stdout), bar.getWriter(os.Stderr)
	options := append(c.getOptions(), bar.getOption())
	if len(files) > 1 {
		// A rerun after an interruption then sends only what is missing.
		options = append(options, client.WithDeduplication())
	}
	failureCount := 0
	for file := range gateway.PutFiles(ctx, files, int(c.Parallel), options...) {
		path := formatPath(file.Path)
		switch {
		case file.Err == nil:
			result := putResult{file.Certificate, newPathFields(file.Path)}
			_, err = io.WriteString(output, c.formatResult(result, file.Certificate.ID.String()+"  "+path))
		case errors.Is(file.Err, client.ErrVisibilityRequired):
			err = addVisibilityHint(file.Err)
		case len(files) == 1 || !isFileError(file.Err):
			err = fmt.Errorf("put %s: %w", path, file.Err)
		default:
			failureCount++
			fmt.Fprintf(errorOutput, "gimbal: put %s: %s\n", path, formatPath(file.Err.Error()))
		}
		if err != nil {
			return err
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d files were not stored", failureCount, len(files))
	}
	return nil
}

func (c *putCommand) listFiles() []client.File {
	var files []client.File
	for _, path := range c.Paths {
		if path == standardStreamPath {
			files = append(files, client.File{Path: path, Content: os.Stdin})
			continue
		}
		found, skippedPaths := client.ListFiles(path)
		files = append(files, found...)
		warnOfSkippedPaths(skippedPaths, "not a regular file")
	}
	return files
}

func addVisibilityHint(err error) error {
	if errors.Is(err, client.ErrVisibilityRequired) {
		return fmt.Errorf("%w, with --visibility", err)
	}
	return err
}

// isFileError reports whether err concerns one file. Any other failure would repeat for the rest.
func isFileError(err error) bool {
	_, isPathError := errors.AsType[*os.PathError](err)
	_, isRefusal := errors.AsType[*client.StatusError](err)
	return isPathError || errors.Is(err, client.ErrMismatch) ||
		(isRefusal || errors.Is(err, client.ErrIndeterminate)) && !errors.Is(err, client.ErrUnauthorized) && !errors.Is(err, client.ErrUnavailable)
}
