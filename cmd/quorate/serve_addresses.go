package main

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"strconv"
)

func parseAddress(flagName, address string) (host string, port int, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.Atoi(portText)
	}
	if err != nil || port < 1 || port > 65535 {
		return "", 0, fmt.Errorf("%s %q is not HOST:PORT with a port from 1 to 65535", flagName, address)
	}
	return host, port, nil
}

func isWildcardHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "" || err == nil && address.IsUnspecified()
}

// checkAutomaticBootstrap confines --bootstrap-expect to one machine. It resolves no name, because the result could
// differ at the next start.
func (f *serveFlags) checkAutomaticBootstrap() error {
	for _, joinAddress := range f.config.Node.Join {
		host, _, _ := net.SplitHostPort(joinAddress) // resolveIdentity has validated it.
		address, _ := netip.ParseAddr(host)
		if f.config.Node.BootstrapExpect != 0 && !address.IsLoopback() && host != "localhost" {
			return fmt.Errorf("--bootstrap-expect needs loopback addresses, and --join has %q: after the loss of every disk, it would put an "+
				"empty cluster into service. Remove it (also as QUORATE_BOOTSTRAP_EXPECT), and run `quorate init` once to create a cluster", joinAddress)
		}
	}
	return nil
}

func (f *serveFlags) resolveAddresses() error {
	if err := f.checkAutomaticBootstrap(); err != nil {
		return err
	}
	listen, advertised := &f.config.Listen, &f.config.Node.Addresses
	httpHost, httpPort, err := parseAddress("--http-addr", listen.HTTP)
	if err != nil {
		return err
	}
	// A wildcard listener is advertised under the host of another advertised address.
	fallbackHost, _, _ := net.SplitHostPort(cmp.Or(advertised.HTTP, advertised.Peer))
	if len(f.config.Node.Join) == 0 {
		fallbackHost = cmp.Or(fallbackHost, "localhost")
	}
	for portOffset, endpoint := range []struct {
		name               string
		listen, advertised *string
	}{
		{"http", &listen.HTTP, &advertised.HTTP}, {"peer", &listen.Peer, &advertised.Peer},
		{"postgres", &listen.Postgres, &advertised.Postgres},
	} {
		*endpoint.listen = cmp.Or(*endpoint.listen, net.JoinHostPort(httpHost, strconv.Itoa(httpPort+portOffset)))
		host, port, err := parseAddress("--"+endpoint.name+"-addr", *endpoint.listen)
		if err != nil {
			return err
		}
		if isWildcardHost(host) {
			host = fallbackHost
		}
		*endpoint.advertised = cmp.Or(*endpoint.advertised, net.JoinHostPort(host, strconv.Itoa(port)))
		flagName := "--advertise-" + endpoint.name + "-addr"
		if host, _, err = parseAddress(flagName, *endpoint.advertised); err != nil {
			return err
		}
		if isWildcardHost(host) {
			return fmt.Errorf("listen address %q names no host; set %s to an address that others can reach", *endpoint.listen, flagName)
		}
	}
	return nil
}
