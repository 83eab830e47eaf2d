// Package config lets a YAML file supply the flags of a command.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"

	"github.com/vanterra/gimbal/internal/transport/identity"
)

// FileName is the name of the default configuration file in a directory.
const FileName = "config.yaml"

// File is embedded in a kong command to give it a configuration file, whose keys are the command's
// flag names. A flag overrides an environment variable, which overrides the file.
type File struct {
	Config string `placeholder:"FILE" help:"YAML file with values for this command's flags (default: DIR/config.yaml, if it exists)."`
}

// Write creates the default configuration file in directory.
func Write(directory string, values map[string]any) error {
	content, err := yaml.Marshal(values)
	if err != nil {
		return err
	}
	return identity.WritePrivateFile(filepath.Join(directory, FileName), content)
}

// Read returns the values of the default configuration file in directory, for Write.
func Read(directory string) (map[string]any, error) {
	path, values := filepath.Join(directory, FileName), map[string]any{}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var nodes map[string]yaml.Node
	if err := cmp.Or(yaml.Unmarshal(content, &values), yaml.Unmarshal(content, &nodes)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for key, node := range nodes {
		if node.Kind == yaml.ScalarNode && node.ShortTag() == "!!int" { // YAML reads 0100 as octal, and a flag as decimal.
			values[key] = &yaml.Node{Kind: yaml.ScalarNode, Value: node.Value}
		}
	}
	return values, nil
}

// BeforeResolve is the kong hook that loads the file.
func (File) BeforeResolve(ctx *kong.Context) error {
	flags := map[string]*kong.Flag{}
	for _, flag := range ctx.Flags() {
		flags[flag.Name] = flag
	}
	explicitPath := ctx.FlagValue(flags["config"]).(string)
	path := cmp.Or(explicitPath, filepath.Join(ctx.FlagValue(flags["dir"]).(string), FileName))
	content, err := os.ReadFile(path)
	if explicitPath == "" && errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, name := range []string{"config", "dir", "help", "version"} {
		delete(flags, name)
	}
	values, err := parseValues(content, flags)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		return values[flag.Name], nil
	}))
	return nil
}

// parseValues returns each value as the text of a flag, so that a file and a command line
// accept the same spellings.
func parseValues(content []byte, flags map[string]*kong.Flag) (map[string]any, error) {
	var nodes map[string]yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&nodes); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("expected only one YAML document")
	}
	values := map[string]any{}
	for _, key := range slices.Sorted(maps.Keys(nodes)) {
		node := nodes[key]
		if flags[key] == nil {
			return nil, fmt.Errorf("line %d: unknown key %q, expected one of: %s",
				node.Line, key, strings.Join(slices.Sorted(maps.Keys(flags)), ", "))
		}
		items := make([]string, 1)
		var err error
		if flags[key].IsSlice() && node.Kind == yaml.SequenceNode {
			err = node.Decode(&items)
		} else {
			err = node.Decode(&items[0])
		}
		if err != nil || node.ShortTag() == "!!null" {
			return nil, fmt.Errorf("line %d: key %q has no value or one of the wrong type", node.Line, key)
		}
		values[key] = strings.Join(items, ",")
	}
	return values, nil
}
