//go:build !unix

package clientcli

import "errors"

func checkDirectoryLock(string) error { return errors.New(`"gimbal up" runs only on Unix`) }
