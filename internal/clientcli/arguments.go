package clientcli

import (
	"errors"
	"fmt"
	"os"
	"reflect"

	"github.com/alecthomas/kong"
)

// KeepArgumentBytes returns the option under which strings and paths keep invalid UTF-8. A path tag needs a string field.
func KeepArgumentBytes() kong.Option {
	return kong.OptionFunc(func(parser *kong.Kong) error {
		return errors.Join(
			kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)).Apply(parser),
			kong.NamedMapper("path", kong.MapperFunc(decodePath)).Apply(parser),
			kong.NamedMapper("existingfile", newExistingPathMapper(false)).Apply(parser),
			kong.NamedMapper("existingdir", newExistingPathMapper(true)).Apply(parser))
	})
}

func newExistingPathMapper(isDirectory bool) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		if err := decodePath(ctx, target); err != nil || target.String() == standardStreamPath {
			return err
		}
		switch info, err := os.Stat(target.String()); {
		case err != nil || info.IsDir() == isDirectory:
			return err
		case isDirectory:
			return fmt.Errorf("%q is not a directory", target.String())
		default:
			return fmt.Errorf("%q is a directory, expected a file", target.String())
		}
	}
}

// decodeString keeps the bytes of an argument. kong's mapper passes it through JSON, which replaces invalid UTF-8.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	text, isString := ctx.Scan.Peek().Value.(string)
	err := ctx.Scan.PopValueInto("string", target.Addr().Interface())
	if err == nil && isString {
		target.SetString(text)
	}
	return err
}

// decodePath is decodeString for the tag type:"path".
func decodePath(ctx *kong.DecodeContext, target reflect.Value) error {
	err := decodeString(ctx, target)
	if path := target.String(); err == nil && path != "" && path != standardStreamPath {
		target.SetString(kong.ExpandPath(path))
	}
	return err
}
