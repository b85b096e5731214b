package workload

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallowmere/bastion/internal/name"
)

const maxRate = 1e9

// The optional fields that each operation and action takes, beyond those that all take.
var (
	opFields = map[Op][]string{
		Read: {"watch"}, List: {"watch"}, Leader: {"watch"},
		Fetch: nil, Write: nil, CAS: nil, Delete: nil,
		Lock: {"shared", "hold"}, Check: {"stale"},
	}
	actionFields = map[Action][]string{
		KillMaster: {"for"}, PauseMaster: {"for"}, IsolateMaster: {"for"},
		KillReplica: {"count", "for"}, PauseReplica: {"count", "for"}, IsolateReplica: {"count", "for"},
		SlowDisk: {"delay", "for"}, WipeReplica: {"for"}, KillCell: {"for"}, StopMaster: {"for"},
		SlowMaster: {"delay", "for"}, NarrowMaster: {"rate", "for"}, StarveMaster: {"share", "for"},
		CutMasterFromProxies: {"for"}, CutLink: {"for"}, SlowLinks: {"delay", "loss", "for"}, SlowDisks: {"delay", "for"},
		KillProxy: {"count", "for"}, PauseProxy: {"count", "for"}, CutProxies: {"count", "for"},
		FreezeClients: {"group", "count", "for"}, CrashClients: {"group", "count", "for"},
		StarveServers: {"share", "for"}, LoseZone: {"for"}, StopReplica: {"for"},
		Publish: {"on", "item"},
	}
)

const maxRateFactor = 1000

func (w *Workload) validate() error {
	if w.Duration.Duration == 0 || len(w.Groups) == 0 {
		return errors.New("a workload needs a duration and at least one group")
	}
	if w.Rate != nil && (*w.Rate == 0 || !inRange(*w.Rate, maxRateFactor)) {
		return fmt.Errorf("the rate is %v: give a factor above 0, and up to %d", *w.Rate, maxRateFactor)
	}
	// Groups and events refer to the sets, so those come first.
	err := errors.Join(
		validateEach("fileset", w.Filesets, validateFileset),
		validateEach("lockset", w.Locksets, func(l *Lockset) error { return need(l.Count > 0, "count must be 1 or more") }),
	)
	if err != nil {
		return err
	}
	err = validateEach("group", w.Groups, w.validateGroup)
	for i, e := range w.Events {
		err = errors.Join(err, within(fmt.Sprint("event ", i), w.validateEvent(e)))
	}
	return err
}

func validateEach[T any](kind string, sets map[string]*T, validate func(*T) error) (err error) {
	for _, n := range Names(sets) {
		problem := need(n != "" && !strings.Contains(n, "/") && name.Check("/"+n) == nil, "the name must be fit for a directory")
		if problem == nil {
			problem = need(sets[n] != nil, "it is empty")
		}
		if problem == nil {
			problem = validate(sets[n])
		}
		err = errors.Join(err, within(kind+" "+n, problem))
	}
	return err
}

func validateFileset(f *Fileset) error {
	return errors.Join(
		need(f.Count > 0, "count must be 1 or more"),
		need(f.PerDir >= 0, "per_dir must be 1 or more"),
		need(inRange(f.Absent, 1), "absent must be from 0 to 1"),
	)
}

func (w *Workload) validateGroup(g *Group) error {
	err := errors.Join(
		need(g.Sessions > 0, "sessions must be 1 or more"),
		need(g.Principal == 0 || g.Principal > 0 && !g.Herd, "principal must be 1 or more, and a herd has its own"),
		need(g.Ephemeral == nil || g.Ephemeral.Dirs > 0, "ephemeral needs dirs of 1 or more"),
		need(inRange(g.Churn.Rate, maxRate) && inRange(g.Churn.Crash, 1), "churn needs a rate of 0 or more, and crash from 0 to 1"),
		need(g.Elect == nil || w.Locksets[g.Elect.On] != nil, "elect must be on a lockset"),
		need(g.Elect == nil || !g.Elect.Ordered || g.Elect.Hold.Duration == 0, "an ordered election can have no hold"),
	)
	for i, s := range g.Ops {
		err = errors.Join(err, within(fmt.Sprint("op ", i), w.validateStream(s)))
	}
	return err
}

func (w *Workload) validateStream(s *Stream) error {
	if s == nil {
		return errors.New("it is empty")
	}
	fields, known := opFields[s.Op]
	if !known {
		return fmt.Errorf("op is %q: use one of %v", s.Op, slices.Sorted(maps.Keys(opFields)))
	}
	listsFiles := s.Op == List && w.Filesets[s.On] != nil // whose per_dir may not be filled in yet
	return errors.Join(
		need(listsFiles || w.Items(s) > 0, fmt.Sprintf("on is %q, which names nothing that %s can use", s.On, s.Op)),
		need(inRange(s.Rate, maxRate) && inRange(s.Zipf, 100), "rate and zipf must be 0 or more"),
		need(s.WorkingSet >= 0 && s.Offset >= 0, "working_set and offset must be 0 or more"),
		need(inRange(s.Shared, 1) && inRange(s.Stale, 1), "shared and stale must be from 0 to 1"),
		need(!s.Watch || s.WorkingSet > 0, "watch needs a working_set to subscribe to"),
		need(s.From == nil || s.Until == nil || s.From.Duration <= s.Until.Duration, "from must not be after until"),
		onlyFields(string(s.Op), fields, map[string]bool{
			"watch": s.Watch, "shared": s.Shared != 0, "hold": s.Hold.Duration != 0, "stale": s.Stale != 0,
		}),
	)
}

func (w *Workload) validateEvent(e *Event) error {
	if e == nil {
		return errors.New("it is empty")
	}
	fields, known := actionFields[e.Do]
	if !known {
		return fmt.Errorf("do is %q: use one of %v", e.Do, slices.Sorted(maps.Keys(actionFields)))
	}
	files := w.Filesets[e.On]
	return errors.Join(
		need(e.Count >= 0, "count must be 1 or more"),
		need(!slices.Contains(fields, "delay") || e.Do == SlowLinks || e.Delay.Duration > 0, string(e.Do)+" needs a delay"),
		need(e.Do != SlowLinks || e.Delay.Duration > 0 || e.Loss > 0, "slow_links needs a delay, a loss or both"),
		need(inRange(e.Loss, 1), "loss must be from 0 to 1"),
		need(e.Do != NarrowMaster || e.Rate > 0, "narrow_master needs a rate"),
		need(!slices.Contains(fields, "share") || e.Share > 0 && e.Share < 1, string(e.Do)+" needs a share above 0 and below 1"),
		need(!slices.Contains(fields, "group") || w.Groups[e.Group] != nil, "group must name a group"),
		need(e.Do != Publish || files != nil && e.Item >= 0 && e.Item < files.Count, "on and item must name a file of a fileset"),
		onlyFields(string(e.Do), fields, map[string]bool{
			"for": e.For != nil, "count": e.Count != 0, "delay": e.Delay.Duration != 0,
			"rate": e.Rate != 0, "share": e.Share != 0, "loss": e.Loss != 0,
			"group": e.Group != "", "on": e.On != "", "item": e.Item != 0,
		}),
	)
}

func onlyFields(what string, allowed []string, given map[string]bool) (err error) {
	for _, field := range Names(given) {
		err = errors.Join(err, need(!given[field] || slices.Contains(allowed, field), what+" takes no "+field))
	}
	return err
}

func need(ok bool, problem string) error {
	if ok {
		return nil
	}
	return errors.New(problem)
}

func within(place string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", place, err)
}
