//go:build linux

package promises

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/bastion"
)

// postOverHTTP adds to the ledger through /v1/files, at any process, dead or
// alive. Its receipts are judged with the rest: after a 503 nothing has happened.
func (l *load) postOverHTTP() {
	browser, scheme := l.cell.browser()
	serial := 0
	l.repeat("HTTP caller", 40*time.Millisecond, func(ctx context.Context) error {
		for ctx.Err() == nil { // so that only a success is progress
			serial++
			door := l.doors[rand.N(len(l.doors))]
			r, err := put(ctx, browser, scheme+door.http+"/v1/files", fmt.Sprint("/ledger/http-", serial))
			if l.receipts.add(r); err != nil || r.err == nil {
				return err
			}
			time.Sleep(20 * time.Millisecond)
		}
		return ctx.Err()
	})
}

func put(ctx context.Context, browser *http.Client, files, path string) (receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	r := receipt{path: path, err: bastion.ErrUnknownOutcome}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, files+path, strings.NewReader(path))
	if err != nil {
		return r, err
	}
	request.Header.Set("If-None-Match", "*")
	response, broken := browser.Do(request)
	if broken != nil {
		r.failure = broken.Error()
		return r, nil //nolint:nilerr // an outcome like any other
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	r.failure = fmt.Sprintf("%s: %s", response.Status, body)
	switch response.StatusCode {
	case http.StatusCreated:
		r.err = nil
		r.revision, err = strconv.ParseUint(strings.Trim(response.Header.Get("ETag"), `"`), 10, 64)
	case http.StatusServiceUnavailable:
		r.err = bastion.ErrUnavailable
	case http.StatusGatewayTimeout:
	default:
		err = fmt.Errorf("P8: the only attempt to create %s got %s: %s", path, response.Status, body)
	}
	return r, err
}
