//go:build !amd64

package tlsrecord

var newAES128GCM = newStandardGCM
