package caller

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAdmitRefusesOtherSitesAndStrangers(t *testing.T) {
	for _, c := range []struct {
		header, value string
		tls           *tls.ConnectionState
		want          error
	}{
		{"User-Agent", "curl", nil, nil},
		{"Sec-Fetch-Site", "none", nil, nil},
		{"Sec-Fetch-Site", "same-origin", nil, nil},
		{"Sec-Fetch-Site", "same-site", nil, errCrossSite},
		{"Sec-Fetch-Site", "cross-site", nil, errCrossSite},
		{"Origin", "http://cell:7410", nil, nil},
		{"Origin", "http://cell:8080", nil, errCrossSite},
		{"Origin", "null", nil, errCrossSite},
		{"User-Agent", "curl", &tls.ConnectionState{}, ErrUnknown},
	} {
		r := httptest.NewRequest(http.MethodGet, "http://cell:7410/v1/files/a", nil)
		r.Header.Set(c.header, c.value)
		r.TLS = c.tls
		if _, err := Admit(r); !errors.Is(err, c.want) {
			t.Errorf("%s: %s: got %v, want %v", c.header, c.value, err, c.want)
		}
	}
}
