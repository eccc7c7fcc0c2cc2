package peer

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternfall.example/tallow/internal/testing/testcluster"
)

func TestBundleIsReadWholeOrRefused(t *testing.T) {
	read := func(file string) string {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	save := func(text string) string {
		file := filepath.Join(t.TempDir(), "file.pem")
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return file
	}
	renewed := testcluster.NewCertificate(t)
	older, newer := read(testcluster.NewCertificate(t).CA), read(renewed.CA)
	both := x509.NewCertPool()
	both.AppendCertsFromPEM([]byte(older + newer))

	for name, bundle := range map[string]string{
		"byte-order marks": "\ufeff" + older + "\ufeff" + newer,
		"Windows lines":    strings.ReplaceAll(older+newer, "\n", "\r\n"),
		"remarks":          "old:\n" + older + "\nnew:\n" + newer,
	} {
		if pool, err := LoadAuthority(save(bundle)); err != nil || !pool.Equal(both) {
			t.Errorf("with %s, an authority is missing: %v", name, err)
		}
	}
	for name, bundle := range map[string]string{
		"an indent":       older + "  " + newer,
		"a cut":           older + newer[:100],
		"a changed line":  older + strings.Replace(newer, "\nMII", "\nAAA", 1),
		"no end of line":  older + strings.TrimSpace(older) + newer,
		"a trusted block": older + strings.ReplaceAll(newer, "CERTIFICATE", "TRUSTED CERTIFICATE"),
	} {
		if _, err := LoadAuthority(save(bundle)); err == nil {
			t.Errorf("a bundle with %s is accepted", name)
		}
	}
	if _, err := LoadCertificate(save("\ufeff"+newer), save("\ufeff"+read(renewed.Key))); err != nil {
		t.Error(err)
	}

	key := read(renewed.Key)
	locked := func(block pem.Block) string { return string(pem.EncodeToMemory(&block)) }
	binary, _ := pem.Decode([]byte(newer))
	for _, c := range []struct{ chain, key, cause string }{
		{strings.Join(strings.Split(newer, ""), "\x00"), key, "save UTF-16 as UTF-8"},
		{string(binary.Bytes), key, "convert DER"},
		{newer, locked(pem.Block{Type: "ENCRYPTED PRIVATE KEY", Bytes: []byte{1}}), "passphrase"},
		{newer, locked(pem.Block{Type: "EC PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}, Bytes: []byte{1}}), "passphrase"},
		{older + newer, key, "starts with an authority"},
	} {
		if _, err := LoadCertificate(save(c.chain), save(c.key)); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("the refusal is %v, which lacks %q", err, c.cause)
		}
	}
}
