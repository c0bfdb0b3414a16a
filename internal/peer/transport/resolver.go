package transport

import (
	"context"
	"net/netip"
)

type resolver struct {
	lookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

func (r *resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	return r.lookupHost(ctx, "ip", host)
}
