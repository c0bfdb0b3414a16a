package simulator

import (
	"testing"
	"time"
)

// reimageHosts replaces the disk and the runtime directory of every host at once, which ends the history.
// The first automaticCount hosts then start with --bootstrap-expect.
func (s *script) reimageHosts(automaticCount int) {
	for _, member := range s.members {
		member.cutPower()
	}
	s.dropPacketsInFlight()
	s.checker = newChecker(s.simulation)
	for index, member := range s.members {
		if s.config.BootstrapExpect = 0; index < automaticCount {
			s.config.BootstrapExpect = len(s.members)
		}
		member.wipeDisk()
	}
}

var bootstrapScenarios = []scenario{
	{"every host reimaged", 3, func(s *script, _, _, c *host) {
		s.reimageHosts(0)
		s.expectNoService(s.members...)
		c.process.replica.RequestBootstrap()
		s.restoreFullStrength()
	}},
	{"one host without --bootstrap-expect", 3, func(s *script, _, _, c *host) {
		s.reimageHosts(2)
		s.expectNoService(s.members...)
		c.process.replica.RequestBootstrap()
		s.restoreFullStrength()
	}},
	{"bootstrap requested on every node", 5, func(s *script, _, _, _ *host) {
		s.reimageHosts(0)
		for _, member := range s.members {
			member.process.replica.RequestBootstrap()
		}
		s.restoreFullStrength()
	}},
	{"initial cluster version is that of the oldest release", 3, func(s *script, _, _, c *host) {
		for _, expected := range []uint64{0, 4, 5} {
			s.config.MaxClusterVersion = 5
			s.reimageHosts(0)
			s.config.MaxClusterVersion = expected
			c.wipeDisk()
			s.members[0].process.replica.RequestBootstrap()
			s.restoreFullStrength()
			s.expectTrue(s.checker.view.InitialClusterVersion == expected, "version %d, not %d", expected, s.checker.view.InitialClusterVersion)
		}
	}},
	{"bootstrap request expires", 3, func(s *script, a, b, _ *host) {
		s.reimageHosts(0)
		s.connectOnly(a, b)
		s.runFor(2 * a.process.replica.RequestBootstrap())
		s.healNetwork()
		s.expectNoService(s.members...)
	}},
	{"bootstrap requested beside one surviving disk", 3, func(s *script, a, b, _ *host) {
		s.config.BootstrapExpect = 0
		a.wipeDisk()
		b.wipeDisk()
		s.runFor(time.Second)
		a.process.replica.RequestBootstrap()
		s.expectNoService(s.members...)
	}},
}

func TestBootstrap(t *testing.T) { runScenarios(t, bootstrapScenarios) }
