package main

import (
	"crypto/x509"
	"errors"
	"strings"
	"testing"
	"time"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func lastingAYear(c *x509.Certificate) { c.NotAfter = time.Now().AddDate(1, 0, 0) }

func TestStatusGivesNoticeOfAnAuthoritysExpiry(t *testing.T) {
	member := testcluster.NewCertificate(t).Issue(t, lastingAYear)
	c := testcluster.Start(t, testcluster.Options{Env: memberEnv(member, member)})
	testcluster.Eventually(t, func() error {
		status, _ := c.Run("status")
		for _, notice := range []string{"--cluster-tls-cert expires at", c.Controllers[0].Addr + " expires at"} {
			if !strings.Contains(string(status), notice) {
				return errors.New(string(status))
			}
		}
		return nil
	})
}

func TestMembersKeepTheirCertificateIfOthersWouldRefuseTheNewOne(t *testing.T) {
	r, authority := &rotation{t: t, dir: t.TempDir()}, testcluster.NewCertificate(t)
	r.install("member", authority.Issue(t))
	files := testcluster.Certificate{Cert: r.path("member.pem"), Key: r.path("member.key")}
	r.Cluster = testcluster.Start(t, testcluster.Options{Env: memberEnv(files, authority)})
	for cause, renewed := range map[string]testcluster.Certificate{
		"IP SANs":           authority.Issue(t, func(c *x509.Certificate) { c.IPAddresses = nil }),
		"unknown authority": testcluster.NewCertificate(t).Issue(t),
	} {
		r.install("member", renewed)
		for _, member := range []*testcluster.Process{r.Controllers[0], r.Nodes[0]} {
			r.await(member.Name+" to log "+cause, func() bool { return strings.Contains(member.Log(), cause) })
			if strings.Contains(member.Log(), "reloaded credentials") {
				t.Fatalf("%s took a certificate despite %s", member.Name, cause)
			}
		}
	}
}
