// Package deploy_test checks the settings of the deployment files on which the manual relies.
package deploy_test

import (
	"bytes"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"quorate/internal/harness/require"
)

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// A node plans its cgroup's limit, or half of the host without one. The scheduler reserves only the request.
func TestPodPlansOnlyTheMemoryThatItRequests(t *testing.T) {
	type container struct {
		Resources struct{ Requests, Limits map[string]string }
	}
	var object struct {
		Kind string
		Spec struct {
			Template struct {
				Spec struct{ Containers []container }
			}
		}
	}
	for decoder := yaml.NewDecoder(bytes.NewReader(readFile(t, "kubernetes/quorate.yaml"))); object.Kind != "StatefulSet"; {
		require.NoError(t, decoder.Decode(&object))
	}
	resources := object.Spec.Template.Spec.Containers[0].Resources
	if limit, request := resources.Limits["memory"], resources.Requests["memory"]; limit == "" || limit != request {
		t.Errorf("memory limit = %q, expected the request %q", limit, request)
	}
}

func TestServiceMayWriteTheDocumentedArchiveDirectory(t *testing.T) {
	directory := string(regexp.MustCompile(`file://(/[a-z]\S+)`).FindSubmatch(readFile(t, "../docs/backup.md"))[1])
	setting := regexp.MustCompile(`(?m)^ReadWritePaths=.*`).Find(readFile(t, "debian/quorate.service"))
	writablePaths := regexp.MustCompile(`/\S+`).FindAllString(string(setting), -1)
	if !slices.ContainsFunc(writablePaths, func(path string) bool { return strings.HasPrefix(directory, path+"/") }) {
		t.Errorf("ReadWritePaths = %q, expected a parent of %s", writablePaths, directory)
	}
}

// The Pod Security level "restricted" refuses a pod without runAsNonRoot, whatever its runAsUser.
func TestPodsDeclareThatTheyDoNotRunAsRoot(t *testing.T) {
	type podSpec struct {
		SecurityContext struct {
			RunAsNonRoot bool `yaml:"runAsNonRoot"`
		} `yaml:"securityContext"`
	}
	for path, kind := range map[string]string{"kubernetes/quorate.yaml": "StatefulSet", "kubernetes/stand-in.yaml": "Pod"} {
		var object struct {
			Kind string
			Spec struct {
				Pod      podSpec `yaml:",inline"`
				Template struct{ Spec podSpec }
			}
		}
		for decoder := yaml.NewDecoder(bytes.NewReader(readFile(t, path))); object.Kind != kind; {
			require.NoError(t, decoder.Decode(&object))
		}
		if !object.Spec.Pod.SecurityContext.RunAsNonRoot && !object.Spec.Template.Spec.SecurityContext.RunAsNonRoot {
			t.Errorf("%s: the pod lacks runAsNonRoot", path)
		}
	}
}
