package identity

import (
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
)

func TestRuntimeDirectoryThatAnotherUserControlsIsRefused(t *testing.T) {
	const otherUserID = 54321
	for name, expose := range map[string]func(directory, link string) error{
		"world-writable":        func(directory, _ string) error { return os.Chmod(directory, 0o777) },
		"foreign directory":     func(directory, _ string) error { return os.Chown(directory, otherUserID, -1) },
		"foreign symbolic link": func(_, link string) error { return os.Lchown(link, otherUserID, -1) },
	} {
		t.Run(name, func(t *testing.T) {
			config, directory := newHost(t).getConfig(), t.TempDir()
			config.Disk, config.DataDirectory = filesystem.OS{}, t.TempDir()
			config.Runtime, config.RuntimeDirectory = filesystem.OS{}, filepath.Join(t.TempDir(), "link")
			require.NoError(t, os.Symlink(directory, config.RuntimeDirectory))
			store, err := Open(config)
			require.NoError(t, err)
			require.NoError(t, store.Close())
			if err := expose(directory, config.RuntimeDirectory); os.IsPermission(err) {
				t.Skip("changing the owner of a file needs root")
			}
			if store, err = Open(config); err == nil {
				require.NoError(t, store.Close())
				t.Fatal("Open accepted the runtime directory")
			}
		})
	}
}
