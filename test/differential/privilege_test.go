package differential

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
)

// All databases of a server share its roles, so each run gives them names of its own. The script drops them.
func TestPrivileges(t *testing.T) {
	const path = "testdata/roles/privileges.sql"
	url := startServer(t)
	script, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, protocol := range []differential.Protocol{differential.Simple, differential.Extended} {
		t.Run(string(protocol), func(t *testing.T) {
			differential.NewPair(t, url, protocol).RunScript(t, path, strings.ReplaceAll(string(script), "role_", fmt.Sprintf("role%d_", rand.Uint32())))
		})
	}
}
