//go:build linux

package deploy_test

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestComposeFileMakesAHealthyCluster(t *testing.T) {
	if _, err := run(t, nil, "", "docker-compose", "--env-file", "/dev/null", "config"); err == nil || !strings.Contains(err.Error(), "choose") {
		t.Errorf("without credentials: %v", err)
	}
	config, err := run(t, []string{"TALLOW_PASSWORD=" + password, "TALLOW_CLUSTER_SECRET=" + secret}, "", "docker-compose", "config", "--format", "json")
	must(t, err)
	var project struct {
		Services map[string]struct {
			Command     []string
			Environment map[string]string
			Volumes     []struct{ Source, Target string }
		}
	}
	must(t, json.Unmarshal([]byte(config), &project))
	var containers []container
	volumes := map[string]string{}
	for name, service := range project.Services {
		c := container{host: name, args: service.Command, mounts: map[string]string{}}
		for variable, value := range service.Environment {
			c.env = append(c.env, variable+"="+value)
		}
		for _, volume := range service.Volumes {
			if volumes[volume.Source] == "" {
				volumes[volume.Source] = t.TempDir()
			}
			c.mounts[volume.Target] = volumes[volume.Source]
		}
		containers = append(containers, c)
	}
	standIn(t, containers)("status")
}
