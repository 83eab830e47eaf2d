package clientcli

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/vanterra/gimbal/internal/blob"
)

// KeepArgumentBytes returns the option under which arguments mean what their text says: strings and paths keep invalid UTF-8,
// and integers are decimal. A path tag needs a string field.
func KeepArgumentBytes() kong.Option {
	return kong.OptionFunc(func(parser *kong.Kong) error {
		for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
			if err := kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)).Apply(parser); err != nil {
				return err
			}
		}
		return errors.Join(
			kong.TypeMapper(reflect.TypeFor[blob.ID](), kong.MapperFunc(decodeID)).Apply(parser),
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

// decodeDecimal replaces kong's mappers of integers, which read 0100 as octal.
func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("integer", &text); err != nil {
		return err
	}
	digits, bitCount := strings.ReplaceAll(text, "_", ""), target.Type().Bits()
	if target.CanInt() {
		if value, err := strconv.ParseInt(digits, 10, bitCount); err == nil {
			target.SetInt(value)
			return nil
		}
	} else if value, err := strconv.ParseUint(digits, 10, bitCount); err == nil {
		target.SetUint(value)
		return nil
	}
	return fmt.Errorf("the value is %q, expected a decimal %s", text, target.Kind())
}

// decodeID ignores the byte order mark and the carriage returns that xargs passes on from a file of IDs.
func decodeID(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("blob ID", &text); err != nil {
		return err
	}
	id, err := blob.ParseID(strings.Trim(text, "\ufeff\r\n\t "))
	target.Set(reflect.ValueOf(id))
	return err
}
