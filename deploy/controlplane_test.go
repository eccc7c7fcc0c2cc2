//go:build linux && kubernetes

package deploy_test

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lanternfall.example/tallow/internal/sys/child"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

// A controlPlane is a real API server, scheduler and controller manager on loopback. Its machines exist only as objects.
type controlPlane struct {
	t   *testing.T
	dir string
}

func startControlPlane(t *testing.T) *controlPlane {
	k := &controlPlane{t, t.TempDir()}
	store, storePeers, server, token := "http://"+testcluster.Address(t), "http://"+testcluster.Address(t), testcluster.Address(t), rand.Text()
	_, port, _ := net.SplitHostPort(server)
	files := testcluster.NewCertificate(t)
	certificate, key := files.Cert, files.Key
	config := k.write("config", fmt.Sprintf("---\n"+`{apiVersion: v1, kind: Config, current-context: test,
		contexts: [{name: test, context: {cluster: test, user: test}}], users: [{name: test, user: {token: %q}}],
		clusters: [{name: test, cluster: {server: "https://%s", certificate-authority: %q}}]}`, token, server, certificate))

	k.start("etcd", "--data-dir", filepath.Join(k.dir, "etcd"), "--listen-client-urls", store, "--advertise-client-urls", store,
		"--listen-peer-urls", storePeers, "--initial-advertise-peer-urls", storePeers, "--initial-cluster", "default="+storePeers)
	k.start("kube-apiserver", "--etcd-servers", store, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--secure-port", port,
		"--endpoint-reconciler-type=none", "--tls-cert-file", certificate, "--tls-private-key-file", key,
		"--token-auth-file", k.write("tokens", token+",test,test,system:masters"), "--authorization-mode=RBAC",
		"--service-account-issuer=test", "--service-account-key-file", certificate, "--service-account-signing-key-file", key,
		"--feature-gates=PodTopologyLabelsAdmission=true")
	testcluster.Eventually(t, func() error {
		_, err := k.try("", "kubectl", "get", "--raw", "/readyz")
		return err
	})
	shared := []string{"--kubeconfig", config, "--secure-port=0", "--leader-elect=false"}
	k.start("kube-scheduler", shared...)
	k.start("kube-controller-manager", append(shared, "--controllers=statefulset,deployment,replicaset,job,disruption,persistentvolume-binder,serviceaccount")...)
	return k
}

func (k *controlPlane) write(name, text string) (path string) {
	path = filepath.Join(k.dir, name)
	must(k.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (k *controlPlane) start(program string, args ...string) {
	log := filepath.Join(k.dir, program+".log")
	process, err := child.Start(exec.Command(testcluster.Program(k.t, program), args...), log)
	must(k.t, err)
	k.t.Cleanup(func() {
		if process.Kill(); k.t.Failed() {
			k.t.Logf("log of %s:\n%s", program, child.Tail(log, 5))
		}
	})
}

// try runs kubectl or helm against this control plane, whatever the user's own settings name.
func (k *controlPlane) try(input, program string, args ...string) (string, error) {
	return run(k.t, []string{"KUBECONFIG=" + filepath.Join(k.dir, "config"), "HOME=" + k.dir, "HELM_KUBEAPISERVER="}, input, program, args...)
}

func (k *controlPlane) run(program string, args ...string) string {
	k.t.Helper()
	output, err := k.try("", program, args...)
	must(k.t, err)
	return output
}

func (k *controlPlane) create(format string, args ...any) {
	k.t.Helper()
	_, err := k.try("---\n"+fmt.Sprintf(format, args...), "kubectl", "create", "--filename", "-")
	must(k.t, err)
}

// addMachine adds one with three local disks of the storage class "local".
func (k *controlPlane) addMachine(name, zone string) {
	k.create(`{apiVersion: v1, kind: Node, metadata: {name: %s, labels: {kubernetes.io/hostname: %[1]s, topology.kubernetes.io/zone: %s}},
		status: {capacity: {cpu: 16, memory: 64Gi, pods: 100}}}`, name, zone)
	k.run("kubectl", "taint", "node", name, "node.kubernetes.io/not-ready-")
	for range 3 {
		k.create(`{apiVersion: v1, kind: PersistentVolume, metadata: {generateName: disk-}, spec: {storageClassName: local,
			capacity: {storage: 100Gi}, accessModes: [ReadWriteOnce], local: {path: /disk},
			nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [%s]}]}]}}}}`, name)
	}
}
