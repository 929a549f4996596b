package stratum

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAClientWithoutRightsOrWithoutTLSIsRefused(t *testing.T) {
	table := newTable(t)
	expectError(t, errorOf(connect(t, "stranger").Table(table.name).Get(t.Context(), "p", "")), ErrDenied)
	large := Columns{"v": strings.Repeat("x", 100_000)}
	stranger := connect(t, "stranger").Table(table.name)
	for try := 1; ; try++ {
		began := time.Now()
		err := errorOf(stranger.Put(t.Context(), "p", "", large))
		// A call whose first attempt met a slow node is rightly in doubt, whatever the next is told.
		if try == 10 || !errors.Is(err, ErrOutcomeUnknown) || time.Since(began) < quietMax {
			expectError(t, err, ErrDenied)
			break
		}
	}
	plain := must(New(Config{Nodes: strings.Split(os.Getenv("STRATUM_NODES"), ","), Timeout: time.Second}))
	defer plain.Close()
	expectError(t, errorOf(plain.ListTables(t.Context())), ErrRefused)
	expectError(t, errorOf(LoadTLS(os.Getenv("STRATUM_CERTS"), "nobody")), os.ErrNotExist)
}

func TestARevokedNodeIsRefused(t *testing.T) {
	certs := t.TempDir()
	ok(os.CopyFS(certs, os.DirFS(os.Getenv("STRATUM_CERTS"))))
	revoke := func(name string) {
		command := exec.Command(os.Getenv("STRATUM_PROGRAM"), "certs", "revoke", filepath.Join(certs, name+".pem"), "--certs", certs)
		if said, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	revoke("stranger")
	must(connectWith(t, certs, "root").ListTables(t.Context()))

	revoke("n1")
	client := connectWith(t, certs, "root")
	// On a busy machine, the time may be up before the handshake has ended.
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := errorOf(client.ListTables(ctx))
		cancel()
		if expectError(t, err, ErrRefused); strings.Contains(err.Error(), "is revoked") {
			return
		}
	}
	t.Fatal("no error named the cause")
}
