package gateway

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
)

func TestOnlyContentsAreSkipped(t *testing.T) {
	for _, c := range []struct {
		text, rest string
		objects    int
	}{
		{`{"contents" : "eHl6", "ifHeld": null}`, `{"contents" : "", "ifHeld": null}`, 1},
		{`{"ops":[{"contents":"\/w=="},{"contents":"eA"}]}`, `{"ops":[{"contents":""},{"contents":""}]}`, 3},
		{`{"contents":null,"ifInstance":"0"}`, `{"contents":null,"ifInstance":"0"}`, 1},
		{`{"path":"contents","ifInstance":"0"}`, `{"path":"contents","ifInstance":"0"}`, 1},
		{`{"path":"{\"contents\":\"{\\","ticket":{}}`, `{"path":"{\"contents\":\"{\\","ticket":{}}`, 2},
		{`{"\\\"{`, `{"\\\"{`, 1},
	} {
		if rest, objects := withEmptyContents([]byte(c.text)), countObjects([]byte(c.text)); string(rest) != c.rest || objects != c.objects {
			t.Errorf("%s gave %s and %d objects, want %s and %d", c.text, rest, objects, c.rest, c.objects)
		}
	}
}

func BenchmarkLargeWriteInJSON(b *testing.B) {
	codec, contents := strictJSON("json"), bytes.Repeat([]byte("file"), 64<<10)
	write, _ := protojson.Marshal(&api.WriteRequest{Path: "/file", Contents: contents})
	for b.Loop() {
		if err := codec.Unmarshal(write, &api.WriteRequest{}); err != nil {
			b.Fatal(err)
		}
	}
}
