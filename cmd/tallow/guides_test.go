package main

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

// Python 3.13 and later verify as strictly as -x509_strict does.
func TestGuidesMakeCertificatesThatStrictClientsAccept(t *testing.T) {
	t.Parallel()
	testcluster.Program(t, "openssl")
	guide, err := os.ReadFile("../../docs/deployment.md")
	if err != nil {
		t.Fatal(err)
	}
	commands := regexp.MustCompile("(?s)key=\"-newkey.*?-member.pem\"\ndone").Find(guide)
	script := exec.Command("sh", "-ec", string(commands)+`
		openssl verify -x509_strict -purpose sslserver -verify_hostname store1 -CAfile ca.pem store1.pem
		openssl verify -x509_strict -purpose sslserver -verify_hostname store1 -CAfile members-ca.pem store1-member.pem
		openssl verify -x509_strict -purpose sslclient -CAfile members-ca.pem store1-member.pem`)
	script.Dir = t.TempDir()
	if output, err := script.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
