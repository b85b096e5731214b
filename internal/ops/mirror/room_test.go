package mirror

import (
	"testing"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/bastiontest"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestSourceFitsInAFullCellIfItWeighsNoMoreThanTheCopy(t *testing.T) {
	administrator := bastiontest.Start(t).Dial()
	have, refused := extent{9, 8 * bastion.MaxFileSize}, extent{10, 9 * bastion.MaxFileSize}
	for source, want := range map[extent]prospect{{11, 10}: fits, {8, 9 * bastion.MaxFileSize}: unknown} {
		expect.Equal(t, expect.That(judgeRoom(t.Context(), administrator, source, have, refused)).OK(t), want)
	}
}
