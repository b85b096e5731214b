package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"sync"

	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"

	"github.com/tallowmere/bastion/lab/internal/peer"
	"github.com/tallowmere/bastion/lab/internal/testbed"
)

type etcdClient struct {
	*etcd.Client
	session func() (*concurrency.Session, error)
}

func dialEtcd(ctx context.Context, s *testbed.Servers, _ int) (any, error) {
	c, err := etcd.New(etcd.Config{Endpoints: s.ClientAddrs(), Logger: zap.NewNop(), Context: ctx})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	return etcdClient{c, sync.OnceValues(func() (*concurrency.Session, error) { return concurrency.NewSession(c) })}, nil
}

func (c etcdClient) read(key string) (string, error) {
	got, err := c.Get(c.Ctx(), key)
	if err != nil || len(got.Kvs) == 0 {
		return "", err
	}
	return string(got.Kvs[0].Value), nil
}

func (c etcdClient) write(key, value string) error {
	_, err := c.Put(c.Ctx(), key, value)
	return err
}

func (c etcdClient) list(dir string) (names []string, _ error) {
	got, err := c.Get(c.Ctx(), dir+"/", etcd.WithPrefix(), etcd.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, kv := range got.Kvs {
		names = append(names, path.Base(string(kv.Key)))
	}
	return names, nil
}

func (c etcdClient) tree(dir string) (values []string, _ error) {
	got, err := c.Get(c.Ctx(), dir+"/", etcd.WithPrefix())
	if err != nil {
		return nil, err
	}
	for _, kv := range got.Kvs {
		values = append(values, string(kv.Value))
	}
	return values, nil
}

func (c etcdClient) withLock(key string, held func()) error {
	session, err := c.session()
	if err != nil {
		return err
	}
	mutex := concurrency.NewMutex(session, key)
	if err := mutex.Lock(c.Ctx()); err != nil {
		return err
	}
	held()
	return mutex.Unlock(c.Ctx())
}

func (c etcdClient) watch(key string) (stream, error)  { return c.events(key) }
func (c etcdClient) follow(key string) (stream, error) { return c.events(key, etcd.WithPrefix()) }

func (c etcdClient) events(key string, options ...etcd.OpOption) (stream, error) {
	present, err := c.Get(c.Ctx(), key) // the member that serves the watch may be behind
	if err != nil {
		return nil, err
	}
	batches := c.Watch(c.Ctx(), key, append(options, etcd.WithCreatedNotify())...)
	created := <-batches
	return func() (string, error) {
		for batch := range batches {
			for _, event := range batch.Events {
				if event.Kv.ModRevision > present.Header.Revision {
					return string(event.Kv.Value), nil
				}
			}
		}
		return "", errors.New("the watch has ended")
	}, created.Err()
}

// etcdJSON calls etcd's gateway.
type etcdJSON struct {
	ctx   context.Context
	http  http.Transport
	url   string
	lease struct{ ID string }
}

type (
	object   = map[string]any
	keyValue struct{ Key, Value []byte }
)

func dialEtcdJSON(ctx context.Context, s *testbed.Servers, i int) (any, error) {
	const httpPort = 2 // above the clients'
	c := &etcdJSON{ctx: ctx, url: "http://" + peer.Port(s.Replicas[i%len(s.Replicas)].Node, httpPort).String() + "/v3/"}
	context.AfterFunc(ctx, c.http.CloseIdleConnections)
	return c, nil
}

func (c *etcdJSON) post(method string, request object) (io.ReadCloser, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	r, err := http.NewRequestWithContext(c.ctx, http.MethodPost, c.url+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.http.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(response.Status), response.Body.Close())
	}
	return response.Body, nil
}

func (c *etcdJSON) call(method string, request object, response any) error {
	body, err := c.post(method, request)
	if err != nil {
		return err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	return errors.Join(err, json.Unmarshal(text, response))
}

func (c *etcdJSON) read(key string) (string, error) {
	var got struct{ Kvs [1]keyValue }
	err := c.call("kv/range", object{"key": []byte(key)}, &got)
	return string(got.Kvs[0].Value), err
}

func (c *etcdJSON) write(key, value string) error {
	return c.call("kv/put", object{"key": []byte(key), "value": []byte(value)}, &struct{}{})
}

func (c *etcdJSON) below(dir string, keysOnly bool) (found []string, _ error) {
	var got struct{ Kvs []keyValue }
	err := c.call("kv/range", object{"key": []byte(dir + "/"), "range_end": []byte(dir + "0"), "keys_only": keysOnly}, &got)
	for _, kv := range got.Kvs {
		if keysOnly {
			kv.Value = kv.Key[len(dir)+1:]
		}
		found = append(found, string(kv.Value))
	}
	return found, err
}

func (c *etcdJSON) list(dir string) ([]string, error) { return c.below(dir, true) }
func (c *etcdJSON) tree(dir string) ([]string, error) { return c.below(dir, false) }

func (c *etcdJSON) withLock(key string, held func()) error {
	if c.lease.ID == "" {
		if err := c.call("lease/grant", object{"TTL": 3600}, &c.lease); err != nil {
			return err
		}
	}
	var lock keyValue
	if err := c.call("lock/lock", object{"name": []byte(key), "lease": c.lease.ID}, &lock); err != nil {
		return err
	}
	held()
	return c.call("lock/unlock", object{"key": lock.Key}, &struct{}{})
}

func (c *etcdJSON) watch(key string) (stream, error) {
	body, err := c.post("watch", object{"create_request": object{"key": []byte(key)}}) // it closes with the context
	if err != nil {
		return nil, err
	}
	messages := json.NewDecoder(body)
	return func() (string, error) {
		var message struct {
			Result struct{ Events [1]struct{ Kv keyValue } }
		}
		err := messages.Decode(&message)
		return string(message.Result.Events[0].Kv.Value), err
	}, messages.Decode(&struct{}{})
}
