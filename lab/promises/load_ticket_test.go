//go:build linux

package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

type object = map[string]any

// A caller makes calls in JSON, each attempt at any process, dead or alive.
type caller struct {
	*http.Client
	scheme string
	doors  []*process
}

// postWithTickets tests P8 for a program that has no library. It sends each
// change to two gateways at once and then to a third, and all must give one result.
func (l *load) postWithTickets() {
	c := caller{doors: l.doors}
	c.Client, c.scheme = l.cell.browser()
	secret := got(c.call(within(l.t, waitLimit), "Open", object{})).ok(l.t).Secret
	for range 3 { // so that a frozen gateway or two do not cost the session
		l.repeat("keeper of a session", 400*time.Millisecond, func(ctx context.Context) error {
			return got(c.call(ctx, "KeepAlive", object{"session": secret})).err
		})
	}
	number := 0
	l.repeat("holder of tickets", 100*time.Millisecond, func(ctx context.Context) error {
		number++
		path := fmt.Sprint("/ledger/ticket-", number)
		change := object{"path": path, "contents": []byte(path), "ifGeneration": 0, "ticket": object{"session": secret, "number": number}}
		send := func() (result, error) { return c.call(ctx, "Write", change) }
		twin := later(send)
		first, second := got(send()), <-twin
		if third := got(send()); first.err != nil || second != first || third != first {
			return fmt.Errorf("P8: one ticket for %s got %+v, %+v and %+v", path, first, second, third)
		}
		l.receipts.add(receipt{path: path, revision: first.value.Revision})
		return nil
	})
}

// A result has those fields of the calls' answers that are of interest.
type result struct {
	Secret   string
	Revision uint64 `json:",string"`
}

// call sends the same again for as long as the protocol says to.
func (c caller) call(ctx context.Context, method string, request object) (r result, err error) {
	body, err := json.Marshal(request)
	for ; err == nil; err = ctx.Err() {
		switch status, reply := c.attempt(ctx, method, body); status {
		case http.StatusOK:
			return r, json.Unmarshal(reply, &r)
		case http.StatusServiceUnavailable:
			time.Sleep(20 * time.Millisecond)
		default:
			return r, fmt.Errorf("%s got status %d: %s", method, status, reply)
		}
	}
	return r, err
}

// attempt reports what is not the cell's answer, such as a broken connection, as a 503.
func (c caller) attempt(ctx context.Context, method string, body []byte) (status int, reply []byte) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	url := c.scheme + c.doors[rand.N(len(c.doors))].http + "/bastion.v1.Bastion/" + method
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response, err := c.Do(request)
	if err != nil {
		return http.StatusServiceUnavailable, nil
	}
	defer response.Body.Close()
	if reply, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK && response.Header.Get("Bastion-Error") == "" {
		return http.StatusServiceUnavailable, nil
	}
	return response.StatusCode, reply
}
