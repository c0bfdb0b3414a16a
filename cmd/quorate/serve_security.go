package main

import (
	"fmt"
	"net"
	"slices"

	"quorate/internal/security"
)

func (f *serveFlags) resolveSecurity() (err error) {
	config, listen := &f.config.Node, f.config.Listen
	config.PeerCAFile = f.peerTLS.CAFile
	if config.PeerTLS, err = security.NewPeerTLS(f.peerTLS); err != nil {
		return err
	}
	f.clientTLS.SecretFile = f.peerTLS.SecretFile
	f.clientTLS.Addresses = []string{listen.HTTP, listen.Postgres, config.Addresses.HTTP, config.Addresses.Postgres}
	f.config.ClientTLS, err = security.NewServerTLS(f.clientTLS)
	if err == nil && f.adminPasswordFile != "" {
		config.AdminPassword, err = security.ReadPasswordFile(f.adminPasswordFile)
	}
	if err != nil {
		return err
	}
	listeners, isCluster := []string{listen.HTTP, listen.Postgres}, len(config.Join) > 0
	if isCluster {
		listeners = append(listeners, listen.Peer)
	}
	exposed := slices.DeleteFunc(listeners, isLoopbackAddress)
	needsSecurity := len(exposed) > 0 && !config.IsInsecure
	if needsSecurity && (f.config.ClientTLS == nil || isCluster && config.PeerTLS == nil) {
		return fmt.Errorf("listen address %s is outside loopback: pass --cluster-secret-file (see `quorate secret`) or your own "+
			"peer and client certificates, or --insecure to allow anyone who can connect", exposed[0])
	}
	f.config.IsLoopbackOnly = isLoopbackAddress(listen.HTTP)
	config.RequireAuthentication = needsSecurity || config.AdminPassword != ""
	return nil
}

func isLoopbackAddress(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && resolved.IP.IsLoopback()
}
