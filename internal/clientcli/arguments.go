package clientcli

import (
	"reflect"

	"github.com/alecthomas/kong"
)

// decodeString keeps the bytes of an argument. kong's mapper passes it through JSON, which replaces invalid UTF-8.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	text, isString := ctx.Scan.Peek().Value.(string)
	err := ctx.Scan.PopValueInto("string", target.Addr().Interface())
	if err == nil && isString {
		target.SetString(text)
	}
	return err
}

// decodePath is decodeString for the tags type:"path" and type:"existingfile". The command reports a missing file.
func decodePath(ctx *kong.DecodeContext, target reflect.Value) error {
	err := decodeString(ctx, target)
	if path := target.String(); err == nil && path != "" && path != standardStreamPath {
		target.SetString(kong.ExpandPath(path))
	}
	return err
}
