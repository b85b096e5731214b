package fence

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMarksOfAPathBeyondASCIIOpenAsTheyWereStored(t *testing.T) {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, marksFile), []byte(`bastion fence 2: exclusive 0 latest "/50% zü+~/東京:shared:7:000000000000000042244167" of "/50% zü+~/東京" 770db41e`+"\n"), 0o600)
	store, m, err := openMarks(dir, "/50% zü+~/東京")
	if err != nil || m.latest.Number != 7 {
		t.Fatalf("got %+v and %v", m, err)
	}
	store.close()
}
