//go:build !against

package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallowmere/bastion/lab/internal/driver"
	"github.com/tallowmere/bastion/lab/internal/packed"
)

// masterPatience is how long a packed shard's proxies have to reach the master.
const masterPatience = time.Minute

// newShard also starts the shard's proxies, if it is packed. They last as long as the program.
func (f *driverFlags) newShard(ctx context.Context) (*driver.Shard, signaller, error) {
	if len(f.packedProxies) == 0 {
		shard, err := driver.NewShard(f.Config)
		return shard, nil, err
	}
	var shard atomic.Pointer[driver.Shard] // there is one before any session has sent a frame
	cfg := packed.Config{Replicas: f.cell, LogDir: filepath.Dir(f.out), NoteDelay: func(frames int, wait time.Duration) { shard.Load().NoteDelay(frames, wait) }}
	for _, text := range f.packedProxies {
		fields := strings.Split(text, ",")
		if len(fields) != 3 {
			return nil, nil, fmt.Errorf("%q is not of the form NAME,ADDR,ZONE", text)
		}
		cfg.Proxies = append(cfg.Proxies, packed.Proxy{Name: fields[0], Addr: fields[1], Zone: fields[2]})
	}
	system, err := packed.Start(f.System, cfg)
	if err != nil {
		return nil, nil, err
	}
	f.System = system
	made, err := driver.NewShard(f.Config)
	if err != nil {
		return nil, nil, err
	}
	shard.Store(made)
	ctx, cancel := context.WithTimeout(ctx, masterPatience)
	defer cancel()
	return made, system.Signal, system.AwaitMaster(ctx)
}
