// Package config reads a file of the cell as a typed value that is always current.
package config

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"sync"

	"github.com/tallowmere/bastion"
	"github.com/tallowmere/bastion/internal/recipe"
)

// ErrMalformed wraps the error of a decoder.
var ErrMalformed = errors.New("malformed")

// A Value is a file, decoded once for each time that it is written. It is safe
// for concurrent use. Callers share what it returns, and must not change that.
type Value[T any] struct {
	client *bastion.Client
	path   string
	decode func([]byte) (T, error)

	mu         sync.Mutex
	generation uint64 // the newest that has been decoded
	malformed  error  // what was wrong with that one
	good       version[T]
}

type version[T any] struct {
	value      T
	generation uint64
}

// New returns the value of the file at path. The decoder may also validate, and
// fill in defaults. Nothing is read yet, and nothing needs closing.
func New[T any](c *bastion.Client, path string, decode func([]byte) (T, error)) *Value[T] {
	return &Value[T]{client: c, path: path, decode: decode}
}

// JSON is a decoder for New.
func JSON[T any](data []byte) (T, error) {
	var value T
	err := json.Unmarshal(data, &value)
	return value, err
}

// Get returns the value, which is no older than any write that was acknowledged
// before the call. It is usually a cache hit, so call it at each use.
//
// If the file is absent or malformed, or the cell out of reach, it returns the
// last good value that it saw, or the zero value, beside the error. Whether to
// go on with that is the caller's choice. After an expiry it uses the session
// of [bastion.Client.Current].
func (v *Value[T]) Get(ctx context.Context) (T, error) {
	good, err := v.read(ctx, v.client.Current(ctx), v.path)
	return good.value, err
}

// Follow yields what Get returns, now and whenever that changes, until ctx ends, the client
// is closed or the cell is replaced. It may merge changes, but never misses the latest.
func (v *Value[T]) Follow(ctx context.Context) iter.Seq2[T, error] {
	return v.values(v.view().Follow(ctx, v.client))
}

// Watch is Follow, but ends with the session of the client that New was given.
func (v *Value[T]) Watch(ctx context.Context) iter.Seq2[T, error] {
	return v.values(v.view().InSession(ctx, v.client))
}

func (v *Value[T]) view() recipe.View[version[T]] {
	return recipe.View[version[T]]{
		Path: v.path, Watch: (*bastion.Client).Watch, Read: v.read,
		Same: func(a, b version[T]) bool { return a.generation == b.generation },
	}
}

func (v *Value[T]) values(versions iter.Seq2[version[T], error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		versions(func(good version[T], err error) bool {
			if err != nil {
				good = v.lastGood()
			}
			return yield(good.value, err)
		})
	}
}

func (v *Value[T]) lastGood() version[T] {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.good
}

func (v *Value[T]) read(ctx context.Context, c *bastion.Client, path string) (version[T], error) {
	f, err := c.Read(ctx, path)
	if err != nil {
		return v.lastGood(), err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if f.Generation > v.generation { // or a later read has overtaken ours, and will do as well
		value, err := v.decode(f.Bytes())
		if v.generation, v.malformed = f.Generation, nil; err != nil {
			v.malformed = fmt.Errorf("%s, at generation %d, is %w: %w", v.path, f.Generation, ErrMalformed, err)
		} else {
			v.good = version[T]{value, f.Generation}
		}
	}
	return v.good, v.malformed
}
