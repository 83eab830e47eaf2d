//go:build !unix

package clientcli

import "errors"

func checkClusterLock(string) error { return errors.New(`"gimbal up" runs only on Unix`) }
