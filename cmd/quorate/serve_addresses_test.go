package main

import (
	"strings"
	"testing"
)

func TestAutomaticBootstrapNeedsLoopbackAddresses(t *testing.T) {
	for joinAddress, isAccepted := range map[string]bool{
		"127.9.9.9:4002": true, "[::1]:4002": true, "[::ffff:127.0.0.2]:4002": true, "localhost:4012": true,
		"192.0.2.1:4002": false, "[2001:db8::1]:4002": false, "0.0.0.0:4002": false, ":4012": false,
		"db2.example:4002": false, "localhost.example:4002": false, "127.0.0.1.example:4002": false,
	} {
		arguments := "--insecure --cluster-name freight --node-id n1 --join 127.0.0.1:4002," + joinAddress
		if _, err := parseServeArguments(arguments); err != nil {
			t.Errorf("%s without --bootstrap-expect: %v", joinAddress, err)
		}
		_, err := parseServeArguments(arguments + " --bootstrap-expect 2")
		if (err == nil) != isAccepted || err != nil && !strings.Contains(err.Error(), "`quorate init`") {
			t.Errorf("%s: error = %v, expected isAccepted = %t", joinAddress, err, isAccepted)
		}
	}
}
