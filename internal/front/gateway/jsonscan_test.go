package gateway

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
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

func TestANodeInJSONReadsBackTheSame(t *testing.T) {
	odd := []byte("\xff\xfe\"}")
	for _, node := range []*api.Node{{}, {Contents: odd}, {Version: 1}, {Version: 1, Stat: &pb.Stat{Size: 4}, Contents: odd}} {
		want, got := proto.Clone(node), &api.Node{}
		text, err := strictJSON("json").Marshal(node)
		if err != nil || protojson.Unmarshal(text, got) != nil || !proto.Equal(got, want) || !proto.Equal(node, want) {
			t.Errorf("%v gave %s, %v", want, text, err)
		}
	}
}

func BenchmarkLargeJSON(b *testing.B) {
	codec, contents := strictJSON("json"), bytes.Repeat([]byte("file"), 64<<10)
	write, _ := protojson.Marshal(&api.WriteRequest{Path: "/file", Contents: contents})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			if _, err := codec.Marshal(&api.Node{Version: 1, Contents: contents}); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			if err := codec.Unmarshal(write, &api.WriteRequest{}); err != nil {
				b.Fatal(err)
			}
		}
	})
}
