//go:build linux && kubernetes

package deploy_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

const chart = "helm/tallow"

type pod struct {
	Metadata struct {
		Name   string
		Labels map[string]string
	}
	Spec struct {
		NodeName, Subdomain string
		Containers          [1]struct {
			Args []string
			Env  []struct {
				Name, Value string
				ValueFrom   struct {
					FieldRef     struct{ FieldPath string }
					SecretKeyRef struct{ Key string }
				}
			}
			VolumeMounts []struct{ Name, MountPath string }
		}
	}
}

// container fills in a pod's variables, as the kubelet would.
func (p pod) container(t *testing.T) container {
	c := container{host: fmt.Sprintf("%s.%s.default.svc.cluster.local", p.Metadata.Name, p.Spec.Subdomain), mounts: map[string]string{}}
	sources := map[string]string{"metadata.name": p.Metadata.Name, "spec.nodeName": p.Spec.NodeName, "status.podIP": c.host, "password": password}
	for label, value := range p.Metadata.Labels {
		sources["metadata.labels['"+label+"']"] = value
	}
	spec := p.Spec.Containers[0]
	args := strings.Join(spec.Args, "\n")
	for _, variable := range spec.Env {
		value := variable.Value + sources[variable.ValueFrom.FieldRef.FieldPath+variable.ValueFrom.SecretKeyRef.Key]
		c.env, args = append(c.env, variable.Name+"="+value), strings.ReplaceAll(args, "$("+variable.Name+")", value)
	}
	c.args = strings.Split(args, "\n")
	for _, mount := range spec.VolumeMounts {
		if c.mounts[mount.MountPath] = t.TempDir(); mount.Name == "cluster" {
			must(t, os.WriteFile(filepath.Join(c.mounts[mount.MountPath], "secret"), []byte(secret), 0o600))
		}
	}
	return c
}

func (k *controlPlane) awaitPods(count int) []pod {
	var list struct{ Items []pod }
	testcluster.Eventually(k.t, func() error {
		list.Items = nil
		must(k.t, json.Unmarshal([]byte(k.run("kubectl", "get", "pods", "--field-selector", "spec.nodeName!=", "--output", "json")), &list))
		if len(list.Items) != count {
			return errors.New(k.run("kubectl", "get", "pods,events"))
		}
		return nil
	})
	return list.Items
}

func TestChartOnARealControlPlane(t *testing.T) {
	k := startControlPlane(t)
	k.create(`{apiVersion: storage.k8s.io/v1, kind: StorageClass, metadata: {name: local}, provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer}`)
	for _, zone := range []string{"a", "b", "c"} {
		k.addMachine("host.zone-"+zone, "zone-"+zone)
	}
	k.run("helm", "install", "tallow", chart, "--set", "image=tallow,partitions=64,node.replicas=6,node.storageClass=local,controller.storageClass=local")
	pods := k.awaitPods(3 + 6 + 2 + 1)

	t.Run("pods of one host count as one machine", func(t *testing.T) { expectPlaces(t, pods, true) })
	t.Run("pods start without a zone", func(t *testing.T) {
		for _, p := range pods {
			delete(p.Metadata.Labels, "topology.kubernetes.io/zone")
		}
		expectPlaces(t, pods, false)
	})

	for i := range 6 {
		k.run("kubectl", "patch", "pod", fmt.Sprint("tallow-node-", i), "--subresource", "status",
			"--patch", `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}`)
	}
	testcluster.Eventually(t, func() error { return k.evict("tallow-node-0") })
	if err := k.evict("tallow-node-1"); err == nil || !strings.Contains(err.Error(), "disruption budget") {
		t.Errorf("a second node's eviction: %v", err)
	}

	k.create(`{apiVersion: v1, kind: Namespace, metadata: {name: strict, labels: {pod-security.kubernetes.io/warn: restricted}}}`)
	manifests := k.run("helm", "template", "tallow", chart, "--set", "image=tallow,hostAccess=false,tls.clients=a,tls.cluster=b,copies=5,node.replicas=5,controller.replicas=5")
	_, err := k.try(manifests, "kubectl", "create", "--namespace=strict", "--dry-run=server", "--validate=strict", "--warnings-as-errors", "--filename", "-")
	must(t, err)
}

func (k *controlPlane) evict(pod string) error {
	_, err := k.try(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "`+pod+`"}}`,
		"kubectl", "create", "--raw", "/api/v1/namespaces/default/pods/"+pod+"/eviction", "--filename", "-")
	return err
}

func expectPlaces(t *testing.T, pods []pod, hasZones bool) {
	var containers []container
	hosts := map[string]string{}
	for _, p := range pods {
		containers, hosts[p.Metadata.Name] = append(containers, p.container(t)), p.Spec.NodeName
	}
	var status struct {
		Nodes       []struct{ Name, Machine, Zone string }
		Controllers []struct{ Zone string }
	}
	must(t, json.Unmarshal([]byte(standIn(t, containers)("status", "--json")), &status))
	for _, node := range status.Nodes {
		if node.Machine != hosts[node.Name] || hasZones != (node.Machine == "host."+node.Zone) {
			t.Errorf("%+v runs on %s", node, hosts[node.Name])
		}
	}
	if len(status.Nodes) != 6 || hasZones != (status.Controllers[0].Zone != "") {
		t.Errorf("the members are %+v", status)
	}
}

func TestChartRefusesBadValues(t *testing.T) {
	_, err := run(t, nil, "", "helm", "lint", "--strict", chart, "--set", "image=tallow")
	must(t, err)
	for values, want := range map[string]string{
		"image=":                 "set image",
		"image=x,copies=4":       "copies",
		"image=x,copies=5":       "must each be at least copies",
		"image=x,node.replica=9": "replica",

		"image=x,partitions=20000": "partitions",
		"image=x,hostAccess=null":  "hostAccess", // as from a key without a value, which would turn it off
	} {
		if _, err := run(t, nil, "", "helm", "template", chart, "--set", values); err == nil || !strings.Contains(strings.SplitN(err.Error(), "\n", 2)[1], want) {
			t.Errorf("%s: %v", values, err)
		}
	}
}

func TestChartFollowsItsValues(t *testing.T) {
	for values, counts := range map[string]map[string]int{
		"":                                 {"minReadySeconds: 40\n": 1, "--advertise=$(POD_IP)": 1, "--await-upgrade": 1, "TALLOW_USER": 0},
		",tls.clients=a,dnsCacheSeconds=5": {"minReadySeconds: 15\n": 2, "--advertise=$(POD_IP)": 0},
		",tls.cluster=a":                   {"minReadySeconds: 40\n": 2, "--advertise=$(POD_IP)": 0},
		",gateway.user=edge":               {`TALLOW_USER, value: "edge"`: 1, "key: gateway-password": 1, "key: password": 1},
	} {
		manifests, err := run(t, nil, "", "helm", "template", chart, "--set", "image=x"+values)
		must(t, err)
		for text, want := range counts {
			if got := strings.Count(manifests, text); got != want {
				t.Errorf("with %q, the manifests have %q %d times, want %d", values, text, got, want)
			}
		}
	}
}
