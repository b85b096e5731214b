package web

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallowmere/bastion/internal/front/gateway/api"
	"github.com/tallowmere/bastion/internal/pb"
	"github.com/tallowmere/bastion/internal/test/expect"
)

func TestAnswerNamesTheCellThatWasJoinedWhileItWaited(t *testing.T) {
	for _, presumed := range []uint64{0, 1} {
		own := &pb.Welcome{CellId: presumed, NoMaster: true}
		guard := cellGuard{func(context.Context) *pb.Welcome { return own }, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			own = &pb.Welcome{CellId: 2}
			io.WriteString(w, "{}")
		})}
		response := httptest.NewRecorder()
		guard.ServeHTTP(response, httptest.NewRequest(http.MethodPost, api.BastionOpenProcedure, nil))
		expect.Equal(t, response.Result().Header.Get(cellIDHeader), pb.CellID(2))
	}
}
